# A restore from SeaweedFS called an existing range missing

## Symptom

After a pruning and a `backup verify` without a problem, a restore failed with "object .../ranges/8589934601/... is missing". The object existed. The test of the object store's faults had passed once, and then failed six times in a row.

## Cause

A restore first lists the ranges, to fail early. Each generation had a directory, and pruning had emptied some. SeaweedFS 4.18 counts an empty directory towards the size of a page, and then returns no continuation token.
With `curl` and `max-keys=3`, nine objects in six directories, beside three empty ones, gave a "complete" listing of two. The first guess was the continuation after an interrupted listing, but `start-after` was right.

`verify` reads each object by its name, so it saw nothing. No data was at risk, because pruning deletes only listed objects, and a snapshot copies a range that it does not find.

## Fix

No kind of object has subdirectories. The directories had served only to find the ranges of an interrupted copy of a build. An agent now lists all ranges once for that, at its first large build.

## Test

`errors_timeouts_and_paged_listings_of_the_object_store_only_cost_time` prunes and restores through a proxy that limits each page to three objects.
