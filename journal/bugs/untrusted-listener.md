# Root sent pages to any user who listened at a stopped node's port

Found by a model that read the first fix of [local users](local-users.md).

**Cause.** Without TLS, a client that ran as root trusted every listener, so that it could administer another user's cluster. That included the
nodes of a cluster that root had started. Other clients checked the listener before they connected, and another user could bind the port in between.

**Fix.** Before its first byte, a client checks the owner of the connected socket, or of its listener until the accept. Besides its own user and
root, it trusts only the owner of `client.toml`, who chooses the addresses anyway. Waiting for the reply to the hello was tried first, and
delayed the prefetches on a new connection until the next read.

**Test.** `without_tls_both_ends_refuse_another_user`, which needs root.

**Cost.** A new connection without TLS takes one more netlink request, and holds a second descriptor until it has connected.
`ClientConfig` has one more field.
