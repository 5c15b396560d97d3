# Open connections outlived a removed certificate authority

**Found by** a model's review of the documents, and reproduced by the test below. There is no revocation, so replacing the authority is the only
remedy for a stolen key, and its holder could keep a connection for as long as the store node ran.

**Cause.** Only the handshake verified the peer.

**Fix.** Once a process has loaded another `ca_certificate`, each connection verifies its peer's chain again before it passes on more data. It uses the
time of the handshake, so a mere expiry ends nothing. The error is transient, so a peer with a new certificate connects again.

**Test.** `removal_of_an_authority_ends_the_open_connections_of_its_certificates`.

**Cost.** One atomic load per read and write. At the last step of a replacement, all older connections are opened again.
