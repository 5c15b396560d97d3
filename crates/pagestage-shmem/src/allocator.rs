//! Settings of the system allocator.

/// Makes the allocator of this process return large freed buffers to the kernel. Call it before
/// the process starts a thread. It does nothing with a C library other than glibc.
///
/// By default glibc raises its thresholds to the largest buffer that was freed, and then keeps
/// twice that in each of up to eight arenas per core. Each publish runs on new threads, so the
/// memory of a service process would grow for many nights. See journal/resource-growth.md.
pub fn limit_retained_heap() {
    #[cfg(target_env = "gnu")]
    for parameter in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
        const THRESHOLD_BYTES: libc::c_int = 1 << 20;
        // SAFETY: the call takes no pointers, and existing allocations do not depend on either value.
        unsafe { libc::mallopt(parameter, THRESHOLD_BYTES) };
    }
}

/// Limits the allocator of this process to one arena per core. Call it before the process starts a
/// thread. It does nothing with a C library other than glibc.
///
/// It bounds retained memory like [`limit_retained_heap`], for a process that must reuse large
/// buffers without a page fault. See journal/resource-growth.md.
pub fn limit_heap_arenas() {
    #[cfg(target_env = "gnu")]
    if let Ok(core_count) = std::thread::available_parallelism() {
        const MIN_ARENA_COUNT: usize = 8;
        let arena_count = core_count.get().max(MIN_ARENA_COUNT);
        // SAFETY: the call takes no pointers, and existing allocations do not depend on the value.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, arena_count as libc::c_int) };
    }
}

/// Returns the free pages of the process's heap to the kernel. glibc otherwise keeps all that lie
/// below a live allocation. It blocks the allocations of each arena in turn, so call it rarely.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `malloc_trim` has no precondition, is thread-safe, and touches no live allocation.
    unsafe {
        libc::malloc_trim(0);
    }
}
