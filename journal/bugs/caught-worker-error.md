# A caught error of a parallel query aborted a build

Found by an independent test by a model. `CREATE INDEX` failed with "a worker process died" when an index expression caught an error of its own parallel query.

**Cause.** Every parallel worker of a building backend joins the build, and a worker's abort ended its membership as incomplete.

**Fix.** An aborting worker leaves the build. Its leader receives the error, and aborts the build unless it catches it. A killed worker still aborts the build.

**Test.** `build_survives_a_worker_error_that_its_index_expression_catches`.

**Cost.** None.
