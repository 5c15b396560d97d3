# Reduces the report of `pagestage bench run --json` to the figures of docs/scaling.md.
def round_to(precision): (. * precision | round) / precision;
def to_mebibytes: . / 1048576 | round;
def get_maximum(field): map(field // 0) | max | round_to(100);
# The worst node's p99 and maximum in the control, write, publish and post-commit intervals.
def summarize_latencies(class):
  [("control", "write", "publish", "post_commit") as $interval
   | .latencies | map(select(.class == class and .interval == $interval))
   | if length == 0 then "-" else "\(get_maximum(.p99_ms))/\(get_maximum(.max_ms) | round)" end]
  | join(" ");

.cycles[-1].resources as $resources
| {
    name,
    failures,
    verified_page_count,
    write_s: (.builds | get_maximum(.write_seconds)),
    publish_s: (.builds | get_maximum(.publish_seconds)),
    publish_mb_s: (.publish_rate / 1e6 | round),
    roofline_mb_s: (.roofline.publish_rate / 1e6 | round),
    compression: (.roofline.compression_ratio | round_to(100)),
    fence_ms: (.fence_hold.max_ms | round_to(100)),
    service_mib: ($resources.compute.peak_resident_bytes | to_mebibytes),
    builder_mib: (.builds | get_maximum(.builder_memory_bytes) | to_mebibytes),
    queries_mib: ($resources.queries | .private_memory_bytes + .page_table_bytes | to_mebibytes),
    store_mib: ($resources.store.peak_resident_bytes // 0 | to_mebibytes),
    store_disk_mib: ($resources.store_disk_bytes // 0 | to_mebibytes),
    read_ms: summarize_latencies("remote_read"),
    write_ms: summarize_latencies("durable_write")
  }
