# The service wrote colour codes into the server log

**Symptom.** The service's lines in the PostgreSQL server log had ANSI escape sequences.

**Cause.** The extension depends on `tracing-subscriber` without its feature `ansi`, and relied on that. Cargo unifies features across a workspace build, and the command-line program enables it.

**Fix.** The service turns the colours off. Store and compute nodes already use them only on a terminal.

**Test.** `warnings_of_the_service_enter_the_server_log_without_escape_sequences`.
