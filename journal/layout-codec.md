# A codec that knows the page layout

## Problem

zstd took 75 to 80% of a publishing node's CPU time, and halved GiST pages at best. It sees a page as bytes, but an index page is a table of
fixed-size rows whose neighbors differ in a few low bits. The benchmark hid this, because its generated pages had no such structure.

## First results

Pages of PostgreSQL 17 with data checksums, from schemas and seeds that were not used to write the codec. One thread on a heavily loaded AMD EPYC VM.

| File | Slotted | Ratio: zstd | layout | smaller | Encode µs: zstd | layout | Decode µs: zstd | layout |
|---|---|---|---|---|---|---|---|---|
| btree_date        |  98% |  2.08 |  3.11 |  3.11 | 51.7 | 18.3 | 16.4 |  8.2 |
| btree_name        |  99% |  3.12 |  4.34 |  4.34 | 29.1 | 24.3 | 11.6 |  9.5 |
| btree_pair        |  99% |  5.27 | 24.56 | 24.56 | 22.1 |  6.1 | 10.2 |  3.5 |
| btree_updated     |  99% |  3.15 |  8.60 |  8.60 | 25.6 | 15.8 | 11.7 |  7.2 |
| gin_jsonb         |  88% |  3.98 |  4.66 |  4.70 | 19.1 | 15.2 |  9.2 |  4.4 |
| gin_text          |  97% |  3.24 |  3.14 |  3.38 | 17.8 | 12.7 |  6.1 |  3.5 |
| gin_trgm          |  83% |  2.29 |  2.15 |  2.31 | 15.8 |  8.4 |  7.0 |  2.1 |
| gist_points       | 100% |  1.97 |  5.91 |  5.91 | 19.0 |  5.7 |  7.7 |  3.2 |
| gist_polygons     | 100% |  1.93 |  4.20 |  4.20 | 18.4 |  6.0 |  8.5 |  3.5 |
| heap_documents    |  96% |  4.62 |  6.91 |  6.91 | 21.2 | 20.3 | 11.5 |  8.5 |
| heap_lineitem     |  96% |  3.33 |  4.79 |  4.79 | 28.4 | 33.5 | 14.0 | 10.7 |
| heap_parcels      | 100% |  2.11 |  2.53 |  2.53 | 19.6 | 12.0 |  8.5 |  4.1 |
| heap_pg_attribute | 100% |  9.19 | 11.28 | 11.38 | 12.3 | 14.4 |  4.5 |  5.1 |
| heap_pg_proc      | 100% |  5.73 |  6.39 |  6.39 | 19.6 | 30.7 |  7.5 |  8.5 |
| heap_pois         | 100% |  2.20 |  2.76 |  2.76 | 23.7 | 29.2 | 12.1 | 10.8 |
| heap_readings     | 100% |  3.57 |  7.36 |  7.36 | 25.0 | 15.0 | 14.7 |  6.0 |
| heap_sentences    |  97% |  1.39 |  1.53 |  1.54 | 23.9 | 12.5 | 11.1 |  4.3 |
| heap_toast_768    | 100% |  1.41 |  1.55 |  1.56 | 22.3 |  5.8 | 10.2 |  1.9 |
| heap_updated      |  95% |  2.42 |  2.76 |  2.76 | 39.2 | 50.9 | 15.8 | 16.7 |
| hnsw              |  99% |  1.30 |  1.48 |  1.48 | 24.8 |  6.9 | 14.5 |  3.2 |
| hnsw_768          |  99% |  1.36 |  1.52 |  1.52 | 18.5 |  5.9 | 12.6 |  3.2 |
| hnsw_half         |  99% |  1.40 |  1.44 |  1.44 | 22.6 |  7.9 | 12.6 |  2.8 |
| ivfflat           |  99% |  1.15 |  1.27 |  1.27 | 17.0 |  4.7 | 10.0 |  1.4 |
| spgist            |  98% |  1.91 |  2.69 |  2.69 | 26.7 | 26.1 | 12.2 |  9.4 |
