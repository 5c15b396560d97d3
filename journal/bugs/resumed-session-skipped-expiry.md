# A resumed TLS session accepted an expired certificate

**Found by** a model's comparison of the code with its dependencies.

**Cause.** rustls 0.23 enables resumption on both sides by default. For a resumed session, `server/tls13.rs` copies the stored certificate chain
and calls no verifier, and it issues new tickets. A process that kept connecting could therefore use its certificate beyond the expiry, which is the only
end of a certificate in a cluster without revocation.

**Fix.** Clients offer no session, and servers store none and send no ticket. This includes the monitoring endpoints, which share the server configuration.

**Rejected.** Verifying the stored chain after each resumption keeps a second path through the handshake. Connections are pooled and long-lived, so resumption saves little.

**Test.** `earlier_connection_does_not_admit_an_expired_certificate` connects, waits until the client's or the server's certificate has expired, and connects again.
Without the fix, both second connections succeed.

**Cost.** A full handshake for each new connection; not measured. An open connection still outlasts its certificate.
