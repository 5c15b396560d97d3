# Running a cluster on one machine

The demo, the benchmarks and the process tests run many clusters at once, and kill nodes at any time.
The rejected options below were reasoned about, not built.

## Addresses that survive restarts

- Port 0, reported back by the node: the port changes at each restart, but peers have it in their
  configuration.
- Probing for free ports once: a probe cannot see the ports of another cluster's stopped nodes, and
  outgoing connections take ephemeral ports.
- Lock files for ports: need a holder, and `cluster up` exits.
- Chosen: a random address in 127.0.0.0/8 per cluster, and random ports below the ephemeral range.
  No coordination is needed.

## Knowing whether a node runs

`kill(pid, 0)` succeeds for a zombie and for a reused pid. The record in `run/` therefore has the start
time and boot id, and the directory's inode, so that a copy of the directory cannot stop the original's
nodes. A zombie counts as dead only once its other threads have exited, since they hold its listeners.
A node that was just sent SIGKILL still looks alive, so `up` keeps checking while it waits for
readiness, and starts the node when it is gone.

## Removing a temporary cluster when its owner dies

- A destructor: does not run after SIGKILL or Ctrl-C.
- `PR_SET_PDEATHSIG`: fires when the spawning thread exits, and leaves the data.
- Each node watches a pipe: a paused node cannot, and the data stays.
- Chosen: one extra process in its own process group reads a pipe from the owner. At end of file it
  kills the nodes and removes the directory. It refuses a directory that is not marked temporary.

## A wrong guess

`up` treated every exit during startup as fatal. A compute node that has lost its disk has a new writer
id, and is refused until its old lease expires, so `up` failed for 10 s after such a loss. The node
still exits at once, which tells an operator about a real second writer, but with exit code 4, and `up`
retries on that code.
