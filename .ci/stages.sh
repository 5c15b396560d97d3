# shellcheck shell=bash
# Runs the stages of .ci/run concurrently, and reports their output and durations.

log_directory=$PWD/target/ci
rm -rf "$log_directory"
mkdir -p "$log_directory"
stage_names=()

# Usage: start_stage FUNCTION. Runs it in the background, with its output in a log file.
start_stage() {
    stage_names+=("$1")
    (
        local start_time_s=$SECONDS result=passed
        # A background job keeps errexit in effect; the left side of || would not.
        "$1" >"$log_directory/$1.log" 2>&1 </dev/null &
        wait $! || result=FAILED
        printf '%-6s %5d s  %s\n' "$result" $((SECONDS - start_time_s)) "$1" | tee "$log_directory/$1.result"
    ) &
}

has_stage_passed() { grep --quiet --no-messages '^passed' "$log_directory/$1.result"; }

# Usage: print_stage_log NAME LINE_COUNT
print_stage_log() {
    printf '\n===== %s: the end of %s =====\n' "$1" "$log_directory/$1.log"
    tail --lines="$2" "$log_directory/$1.log" | cut --characters=-2000
}

# Prints the closing lines of the stages named run_*, the output of the failed stages and all durations, and exits.
finish_run() {
    local name failed_stages=()
    for name in "${stage_names[@]}"; do
        if [[ $name == run_* ]] && has_stage_passed "$name"; then print_stage_log "$name" 15; fi
    done
    for name in "${stage_names[@]}"; do
        if ! has_stage_passed "$name"; then
            failed_stages+=("$name")
            print_stage_log "$name" 2000
        fi
    done
    printf '\n===== Stages =====\n'
    for name in "${stage_names[@]}"; do cat "$log_directory/$name.result" || true; done
    if ((${#failed_stages[@]} > 0)); then
        echo "CI FAILED after $SECONDS s in: ${failed_stages[*]}"
        exit 1
    fi
    echo "CI passed in $SECONDS s"
    exit 0
}

# Usage: require_stages STAGE... Ends the run unless each STAGE has passed.
require_stages() {
    local name
    for name in "$@"; do has_stage_passed "$name" || finish_run; done
}
