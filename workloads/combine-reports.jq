# Combines the reports of machines that ran one cycle with the same --start-at:
#   jq -s -f workloads/combine-reports.jq REPORT...

def compute_jain_index: add * add / (length * (map(. * .) | add));
def compute_median: sort | .[length / 2 | floor];

[.[].builds[] | select(.commit_lsn)] as $builds
| ($builds | map(.publish_start_seconds)) as $starts
| (($builds | map(.publish_start_seconds + .publish_seconds) | max) - ($starts | min)) as $seconds
| {
    report_count: length,
    passed_count: map(select(.passed)) | length,
    violation_count: map(.violations[]) | add,
    verified_page_count: map(.verified_page_count) | add,
    commit_count: $builds | length,
    attempt_count: map(.builds[]) | length,
    start_spread_seconds: ($starts | max - min),
    publish_seconds: $builds | map(.publish_seconds) | {min: min, median: compute_median, max: max},
    publish_rate: (($builds | map(.page_count) | add) * 8192 / $seconds),
    fairness: $builds | map(.publish_rate) | compute_jain_index,
    max_fence_hold_ms: map(.fence_hold.max_ms) | max,
    latencies: [.[].latencies[] | select(.class | IN("remote_read", "durable_write"))]
      | group_by([.class, .interval])
      | map({
          class: .[0].class,
          interval: .[0].interval,
          median_p50_ms: map(.p50_ms) | compute_median,
          median_p99_ms: map(.p99_ms) | compute_median,
          worst_p99_ms: map(.p99_ms) | max,
          max_ms: map(.max_ms) | max
        })
  }
