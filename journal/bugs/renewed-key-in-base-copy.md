# A renewed writer's key entered the base copy

**Found by** an independent test by a model.

**Symptom.** After a renewal that moved a symbolic link, a standby's restore yielded the writer's private key.

**Cause.** The link was resolved once, when the service started, and only that file was omitted.

**Fix.** It is resolved for each file. Earlier keys stay valid, so the copy omits every PEM private key that has the directory or the name of the configured path or of its target.

**Test.** `no_version_of_the_writer_key_enters_the_base_copy`.

**Cost.** Other private keys in that directory are not restored, except `ssl_key_file`.
