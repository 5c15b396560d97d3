# Building a complete server, and its packages

**Problem.** A model that tried the product as a new user found no client TLS, lz4, zstd or XML, six contrib modules, and a PostGIS without `ST_AsMVT`.
PostGIS and pgvector were conda-forge's binaries, linked into a cache directory, and there was nothing to install.

**Libraries.** Three options:

| Option | Verdict |
|---|---|
| Debian's libraries everywhere | The README's commands would need root, and would work only on Debian. |
| conda-forge's everywhere, bundled in the packages | The packages would carry their own OpenSSL, and get no security updates. |
| conda-forge's for the scripts, Debian's for the packages | Chosen. Both call the functions of `postgres/compile.sh`. The cost is that CI does not test the libraries that ship: GEOS 3.14 and ICU 78 against 3.11 and 72. |

**Versions.** PostGIS 3.6.4 is Debian's repacked archive, since Debian 13 has only 3.5 and existing data has 3.6. pgvector is 0.8.0, one step back from conda-forge's 0.8.1, because no later source could be downloaded.
The SQL of the two is identical. Later releases of pgvector fix buffer overflows in index builds, so this pin should move as soon as it can.

**Build time.** A fresh build directory used to take 1.3 GB, and a changed patch compiled everything again. The libraries, an unpatched server, PostGIS and pgvector do not depend on the patches,
so they are now in one shared directory of 855 MB, and a build directory has 270 MB. Compiling the two extensions against the unpatched server also proves that they need no patch.

An incremental `make` in a kept tree was rejected: it needs a way to undo the old patches, and a failed one leaves a tree in an unknown state. The server is instead always built from a clean tree, through ccache.
That shares objects only if `pg_config.h` is equal, and that file contains the arguments of `configure`. So every build has one configured prefix and is then moved, and its library path comes from `LD_RUN_PATH`.
With a warm cache, the server of a fresh build directory took 58 s of CPU time, and 108 s on a machine with a load of 125 to 170. A changed patch costs that, plus the files that it affects.

**Packaging tool.** debhelper derives the library dependencies, and handles users, units and debug symbols. `cargo-deb` and nfpm would have needed those lists by hand for some 200 C programs and modules.

**What failed on the way.**

- conda-forge's protobuf-c lacks the name `protoc-c`, which PostGIS looks for.
- The moved `pg_regress` looked for `psql` in the configured prefix, which broke the regression suite until the test passed `--bindir`.
- Under `debian/rules`, PostgreSQL did not generate its headers, because `MAKELEVEL` was not zero.
- Debian's GDAL links the system's libpq 15, while dblink needs functions of 17, and a process loads one library per name. The server therefore has `DT_RPATH`, which its modules' dependencies inherit. This was foreseen, not observed.

**Test.** A chroot cannot run systemd, so it would not test the units. `deploy/test-packages` boots a virtual machine instead, and runs the manual's own command blocks.
The machine is emulated, and two runs on a busy host failed: the server logged for up to minutes that it could not renew its lease.

- The guest's kernel marked the emulated TSC as unstable and used the HPET, so each clock read was a system call and a device access. At host loads of 110 to 750, `postgres init` took about 7 minutes with the HPET,
  3 to 5 minutes with `tsc=reliable`, and 4 s without emulation. Those are one or two runs each.
- Emulated, the idle store and server use about one core of the host. Pinned to one core, the guest kept its leaders. With a fifth of a core it had the same symptom for 100 s,
  and elected leaders within seconds of getting the core back. The second failed run had shared its CPU time with a package build.

**A later pgvector.** A second attempt failed too: Debian's index listed 0.8.7, but the mirror had no such archive, and conda-forge's newest build was 0.8.1. A version that cannot be built and tested is not pinned.
