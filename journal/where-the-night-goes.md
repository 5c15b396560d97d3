# Where the night's time goes

## The question for separate machines

On one 32-core machine, 40 servers needed 21 to 53 s for a rebuild that takes stock 5.3 to 5.7 s, and over half of that was the wait for a
paced table scan, with two thirds of the cores idle. There the builds share their cores with the store, so they raise the very latency that paces them.
Does the scan still dominate when the 40 servers and the 24 store nodes have machines of their own, and which machines make the tail?
