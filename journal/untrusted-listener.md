# Root sent pages to any user who listened at a stopped node's port

Found by a model that read the first fix of [local users](local-users.md).

**Cause.** Without TLS, a client that ran as root trusted every listener, so that it could administer another user's cluster. That included the
nodes of a cluster that root had started. Other clients checked the listener before they connected, and another user could bind the port in between.

**Fix.** A client sends only its hello until the server has replied, and then checks the owner of the accepted socket; the kernel reports none
before the accept. Besides its own user and root, it trusts only the owner of `client.toml`, who chooses the addresses anyway.

**Test.** `without_tls_both_ends_refuse_another_user`, which needs root.

**Cost.** A new connection without TLS waits one loopback round trip before its first request, and holds a second descriptor meanwhile.
`ClientConfig` has one more field.
