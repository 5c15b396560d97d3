//! One library call per line of standard input. Each answer is `ok RESULT` or `error ERROR`.
use std::collections::HashMap;
use std::io::BufRead;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use pagestage::*;
use pagestage_buffer::PageId;

static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

extern "C" fn handle_interrupt(_: i32) {
    IS_INTERRUPTED.store(true, SeqCst);
}

/// Value 0 is the zero page. Other pages start with `value` and are incompressible.
fn create_page(value: u64) -> Page {
    let (mut page, mut state) = ([0; PAGE_SIZE], value);
    for word in page.chunks_exact_mut(8).filter(|_| value != 0) {
        word.copy_from_slice(&state.to_le_bytes());
        state = state
            .wrapping_mul(6364136223846793005)
            .wrapping_add(1442695040888963407);
    }
    page
}

fn describe_pages(pages: &[Page]) -> String {
    let describe_page = |page: &Page| match u64::from_le_bytes(page[..8].try_into().unwrap()) {
        value if *page == create_page(value) => value.to_string(),
        _ => "torn".into(),
    };
    Vec::from_iter(pages.iter().map(describe_page)).join(" ")
}

fn format_relation(relation: RelationId) -> String {
    format!("{}:{}", relation.number.0, relation.generation.0)
}

/// Each thread has its own attachment. It reads block 0 of the tables, which have the numbers from 1000,
/// and after every tenth read writes one of its own blocks of `build`, as an evictor does.
fn run_evictor_threads(
    node_directory: &str,
    build: RelationId,
    [thread_count, first_index, block_count, table_count, seconds]: [u64; 5],
) -> String {
    let nodes = Vec::from_iter(
        (0..thread_count).map(|_| pagestage_compute::attach(node_directory).unwrap()),
    );
    let start_time = std::time::Instant::now();
    let run_thread = |index: u64, storage: &StorageManager| -> Result<u64> {
        let (mut state, mut page, mut write_count) = (index + 1, [0; PAGE_SIZE], 0);
        storage.set_interrupt_callback(move || start_time.elapsed().as_secs() > seconds + 10);
        while start_time.elapsed().as_secs() < seconds && storage.get_persistence(build).is_ok() {
            for _ in 0..10 {
                state = state
                    .wrapping_mul(6364136223846793005)
                    .wrapping_add(1442695040888963407);
                let table = storage
                    .lookup_relation(RelationNumber(1000 + (state >> 33) % table_count))?
                    .unwrap();
                storage.read(table.relation, Fork::MAIN, BlockNumber(0), &mut [&mut page])?;
            }
            storage.write(
                build,
                Fork::MAIN,
                BlockNumber(((state >> 20) % (block_count / 16) * 16 + index) as u32),
                &[&create_page(state)],
            )?;
            write_count += 1;
            std::thread::sleep(Duration::from_micros(500));
        }
        Ok(write_count)
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            (first_index..)
                .zip(&nodes)
                .map(|(index, node)| scope.spawn(move || run_thread(index, node.storage()))),
        );
        format!(
            "{:?} in {:.1?}",
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap())),
            start_time.elapsed()
        )
    })
}

pub fn run_shell(node_directory: &str) {
    let node = match pagestage_compute::attach(node_directory) {
        Ok(node) => node,
        Err(error) => return println!("error {error:?}"),
    };
    // SIGUSR1 interrupts the current call.
    unsafe { libc::signal(libc::SIGUSR1, handle_interrupt as *const () as usize) };
    let (pool, storage, database) = (node.pool(), node.storage(), node.database());
    storage.set_interrupt_callback(|| IS_INTERRUPTED.load(SeqCst));
    let mut builds: HashMap<RelationId, Build> = HashMap::new();
    let mut workers: HashMap<RelationId, BuildWorker> = HashMap::new();
    println!("ok");
    for line in std::io::stdin().lock().lines() {
        let line = line.unwrap();
        IS_INTERRUPTED.store(false, SeqCst);
        let words = Vec::from_iter(line.split_whitespace());
        let get_number = |index: usize| words[index].parse::<u64>().unwrap();
        let get_relation = || {
            let (number, generation) = words[1].split_once(':').unwrap();
            RelationId {
                number: number.parse().unwrap(),
                generation: generation.parse().unwrap(),
            }
        };
        let get_fork = || Fork(get_number(2) as u8);
        let get_block = || BlockNumber(get_number(3) as u32);
        let get_page_id = || PageId::new(get_relation(), get_fork(), get_block());
        let get_read_point = |index: usize| match words.get(index) {
            Some(lsn) if words.contains(&"provisional") => {
                ReadPoint::ProvisionalAt(lsn.parse().unwrap())
            }
            Some(lsn) => ReadPoint::At(lsn.parse().unwrap()),
            None => ReadPoint::Latest,
        };
        let get_build_id = || BuildId {
            database,
            generation: get_relation().generation,
        };
        let describe_done = |()| String::new();
        let mut execute_call = || -> Result<String> {
            match words[0] {
                "create" => {
                    let kind = match words[2] {
                        "local" => RelationKind::LocalOnly,
                        "provisional" => RelationKind::Provisional,
                        _ => RelationKind::Permanent,
                    };
                    storage
                        .create(RelationNumber(get_number(1)), kind)
                        .map(format_relation)
                }
                "begin_build" => {
                    let options = BuildOptions {
                        declared_bytes: get_number(3),
                        replace: words.contains(&"replace"),
                        visibility: if words.contains(&"provisional") {
                            Visibility::Provisional
                        } else {
                            Visibility::Public
                        },
                        publish_mode: Some(match words[2] {
                            "fenced" => PublishMode::Fenced,
                            "overlapped" => PublishMode::Overlapped,
                            _ => PublishMode::Streamed,
                        }),
                    };
                    let build = storage.begin_build(RelationNumber(get_number(1)), options)?;
                    let relation = build.relation();
                    builds.insert(relation, build);
                    Ok(format_relation(relation))
                }
                "join_build" => storage
                    .join_build(get_build_id())
                    .map(|worker| drop(workers.insert(get_relation(), worker)))
                    .map(describe_done),
                "leave" => workers
                    .remove(&get_relation())
                    .unwrap()
                    .leave()
                    .map(describe_done),
                "finish" => pool
                    .finish_build(builds.remove(&get_relation()).unwrap())
                    .map(|report| format!("{} {report:?}", report.commit_lsn)),
                "abort" => pool
                    .abort_build(builds.remove(&get_relation()).unwrap())
                    .map(describe_done),
                "get_build_status" => storage
                    .get_build_status(get_build_id())
                    .map(|status| format!("{:?}", status.outcome)),
                "list_builds" => storage.list_builds().map(|builds| format!("{builds:?}")),
                "drop" => pool.drop_relation(get_relation()).map(describe_done),
                "expose" => storage.expose(get_relation()).map(describe_done),
                "zero_extend" => storage
                    .zero_extend(get_relation(), get_fork(), get_block().0)
                    .map(describe_done),
                "allocate_blocks" => storage
                    .allocate_blocks(get_relation(), get_fork(), get_block().0)
                    .map(|block| block.to_string()),
                "truncate" => storage
                    .truncate(get_relation(), get_fork(), get_block().0)
                    .map(describe_done),
                "pool_truncate" => pool
                    .truncate_fork(get_relation(), get_fork(), get_block().0)
                    .map(describe_done),
                "get_block_count" => storage
                    .get_block_count(get_relation(), get_fork())
                    .map(|count| count.to_string()),
                // RELATION FORK FIRST_BLOCK BLOCK_COUNT FIRST_VALUE
                "write" | "extend" | "pool_write" => {
                    for offset in (0..get_number(4)).step_by(64) {
                        let values =
                            get_number(5) + offset..get_number(5) + get_number(4).min(offset + 64);
                        let pages = Vec::from_iter(values.map(create_page));
                        let block = BlockNumber(get_block().0 + offset as u32);
                        match words[0] {
                            "write" => storage.write(
                                get_relation(),
                                get_fork(),
                                block,
                                &Vec::from_iter(&pages),
                            )?,
                            "extend" => storage.extend(
                                get_relation(),
                                get_fork(),
                                block,
                                &Vec::from_iter(&pages),
                            )?,
                            _ => {
                                for (block, page) in (block.0..).zip(&pages) {
                                    pool.write_page(
                                        PageId::new(get_relation(), get_fork(), BlockNumber(block)),
                                        page,
                                    )?
                                }
                            }
                        }
                    }
                    Ok(String::new())
                }
                "pool_append" => pool
                    .append_page(get_relation(), get_fork(), &create_page(get_number(3)))
                    .map(|block| block.to_string()),
                // RELATION FORK FIRST_BLOCK BLOCK_COUNT [LSN]
                "read" | "read_remote" | "pool_read" => {
                    let mut pages = vec![[0xee; PAGE_SIZE]; get_number(4) as usize];
                    match words[0] {
                        "read" => storage.read(
                            get_relation(),
                            get_fork(),
                            get_block(),
                            &mut Vec::from_iter(&mut pages),
                        )?,
                        "pool_read" => pool.read_pages(get_page_id(), &mut pages)?,
                        _ => storage.read_remote(
                            database,
                            get_relation(),
                            get_fork(),
                            get_block(),
                            get_read_point(5),
                            &mut Vec::from_iter(&mut pages),
                        )?,
                    }
                    Ok(describe_pages(&pages))
                }
                "prefetch" => storage
                    .prefetch(
                        get_relation(),
                        get_fork(),
                        get_block(),
                        get_number(4) as u32,
                    )
                    .map(describe_done),
                "flush_relation" => pool.flush_relation(get_relation()).map(describe_done),
                "flush_log" => storage.flush_log().map(|lsn| lsn.to_string()),
                "checkpoint" => pool.run_checkpoint().map(|lsn| lsn.to_string()),
                "lookup" => storage
                    .lookup_relation(RelationNumber(get_number(1)))
                    .map(|found| {
                        found.map_or("none".into(), |found| {
                            format!("{} {found:?}", format_relation(found.relation))
                        })
                    }),
                "lookup_remote" => storage
                    .lookup_remote_relation(
                        database,
                        RelationNumber(get_number(1)),
                        get_read_point(2),
                    )
                    .map(|(_, found)| {
                        found.map_or("none".into(), |found| {
                            format!("{} {found:?}", format_relation(found.relation))
                        })
                    }),
                "wait_for_cleanup" => storage
                    .wait_for_cleanup(get_relation(), Duration::from_secs(get_number(2)))
                    .map(|is_done| is_done.to_string()),
                "get_statistics" => Ok(format!(
                    "{:?}",
                    Statistics {
                        recent_fence_hold_times: Vec::new(),
                        ..storage.get_statistics()
                    }
                )),
                // BUILD THREAD_COUNT FIRST_THREAD_INDEX BLOCK_COUNT TABLE_COUNT SECONDS
                "run_evictor_threads" => Ok(run_evictor_threads(
                    node_directory,
                    get_relation(),
                    [2, 3, 4, 5, 6].map(get_number),
                )),
                command => panic!("unknown command {command}"),
            }
        };
        match execute_call() {
            Ok(result) => println!("ok {result}"),
            Err(error) => println!("error {:?} {error:?}", error.kind()),
        }
    }
}
