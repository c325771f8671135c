use std::io::Write;
use std::path::Path;

use futures::future::join_all;
use rustix::fs::{CWD, FileType, Mode};

use super::reads::READS_AT_ONCE;
use super::*;

const RANGE_BYTES: u64 = 10_000;
const BACKLOG_BYTES: usize = 1 << 20;

fn file() -> ScanFile {
    ScanFile::unchecked("t/a.parquet".into(), 1 << 30, 1)
}

/// These do not adjoin, so each is a file.
fn range(number: u8) -> Range<u64> {
    let start = u64::from(number) * 2 * RANGE_BYTES;
    start..start + RANGE_BYTES
}

fn contents(number: u8) -> Bytes {
    vec![number; RANGE_BYTES as usize].into()
}

fn open(dir: &Path, size_bytes: u64) -> Disk {
    Disk::open(DiskCache { dir: dir.to_owned(), size_bytes }, BACKLOG_BYTES, Env::system())
}

fn path(disk: &Disk, number: u8) -> PathBuf {
    disk.files.path(ObjectId::of(&file()).unwrap().extent(&range(number)))
}

/// Offers the ranges, and waits until they have been written or refused.
async fn fill(disk: &Disk, numbers: Range<u8>) {
    numbers.for_each(|number| disk.offer(&file(), &range(number), contents(number)));
    disk.until_written().await;
}

/// Those of `numbers` that the disk yields, which must be right.
async fn held(disk: &Disk, numbers: Range<u8>) -> Vec<u8> {
    let ranges: Vec<_> = numbers.clone().map(range).collect();
    let found = numbers.zip(disk.get(&file(), &ranges).await);
    let found = found.filter_map(|(number, bytes)| Some((number, bytes?)));
    found.inspect(|(number, bytes)| assert!(*bytes == contents(*number))).map(|it| it.0).collect()
}

fn make_pipe(path: &Path) {
    rustix::fs::mknodat(CWD, path, FileType::Fifo, Mode::RWXU, 0).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_named_copy_replaces_the_last_outlives_a_restart_and_is_dropped_if_damaged() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, long) = (open(dir.path(), 8 << 20), Bytes::from(vec![1; 2 * BACKLOG_BYTES]));
    for bytes in [long, contents(2), contents(3)] {
        disk.replace_copy("index", bytes.clone()).await;
        assert_eq!(disk.last_copy("index").await, Some(bytes));
    }
    assert_eq!(disk.counts().held_bytes, 3 * BLOCK_BYTES);

    let disk = open(dir.path(), 8 << 20);
    assert_eq!(disk.last_copy("index").await, Some(contents(3)));
    assert_eq!(disk.last_copy("another").await, None);
    let path = disk.files.path(ObjectId::of_name("index").extent(&(0..RANGE_BYTES)));
    File::options().write(true).open(path).unwrap().write_all(b"rubbish").unwrap();
    assert_eq!(disk.last_copy("index").await, None);
}

// With time paused, no read is given up just because the machine is busy.
#[tokio::test(start_paused = true)]
async fn a_restart_keeps_what_fits_and_gives_none_of_it_to_another_file() {
    let dir = tempfile::tempdir().unwrap();
    fill(&open(dir.path(), 1 << 20), 0..10).await;

    let disk = open(dir.path(), 1 << 20);
    assert_eq!(
        held(&disk, 0..20).await,
        Vec::from_iter(0..10),
        "the first read waits for the list"
    );
    fill(&disk, 10..11).await;
    assert_eq!(held(&disk, 0..20).await, Vec::from_iter(0..11));
    let other = ScanFile { key: "t/b.parquet".into(), ..file() };
    assert_eq!(disk.get(&other, &[range(0)]).await, [None]);

    let smaller = open(dir.path(), 50_000 + BLOCK_BYTES);
    fill(&smaller, 20..30).await;
    assert_eq!(held(&smaller, 0..30).await, [20, 21, 22, 23]);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_full_cache_and_its_id_stay_within_its_size() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("id"), "7").unwrap();
    let size_bytes = 4 * RANGE_BYTES.next_multiple_of(BLOCK_BYTES);
    fill(&open(dir.path(), size_bytes), 0..10).await;
    let lengths = fs::read_dir(dir.path()).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
    let used_bytes: u64 = lengths.map(|it| it.next_multiple_of(BLOCK_BYTES)).sum();
    assert!((size_bytes / 2..=size_bytes).contains(&used_bytes), "{used_bytes} of {size_bytes}");
}

#[tokio::test(start_paused = true)]
async fn damage_of_any_kind_is_a_miss_and_is_repaired() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path(), 1 << 20);
    fill(&disk, 0..6).await;
    let mut flipped = fs::read(path(&disk, 0)).unwrap();
    flipped[5_000] ^= 1;
    fs::write(path(&disk, 0), flipped).unwrap();
    File::options().write(true).open(path(&disk, 1)).unwrap().set_len(RANGE_BYTES).unwrap();
    fs::write(path(&disk, 2), "").unwrap();
    fs::copy(path(&disk, 5), path(&disk, 3)).unwrap();
    fs::remove_file(path(&disk, 4)).unwrap();
    assert_eq!(held(&disk, 0..6).await, [5]);
    assert_eq!(disk.counts().faults, 5);

    fill(&disk, 0..6).await;
    assert_eq!(held(&disk, 0..6).await.len(), 6);
}

#[tokio::test(start_paused = true)]
async fn a_read_across_a_damaged_middle_block_is_a_miss() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, env) = (open(dir.path(), 1 << 20), Env::simulated(1));
    let (whole, across) = (0..80_000, 1_000..79_000);
    let object = Bytes::from_iter(whole.clone().map(|_| env.random_u64() as u8));
    disk.offer(&file(), &whole, object.clone());
    disk.until_written().await;
    let across = std::slice::from_ref(&across);
    assert!(disk.get(&file(), across).await == [Some(object.slice(1_000..79_000))]);

    let path = disk.files.path(ObjectId::of(&file()).unwrap().extent(&whole));
    let mut stored = fs::read(&path).unwrap();
    // This byte is in the third of five blocks.
    stored[40_000] ^= 1;
    fs::write(&path, stored).unwrap();
    assert!(disk.get(&file(), across).await == [None]);
    assert_eq!(disk.counts().faults, 1);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_is_tried_again_later() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path(), 1 << 20);
    fill(&disk, 0..1).await;
    std::os::unix::fs::symlink("/dev/full", path(&disk, 1)).unwrap();
    fill(&disk, 1..2).await;
    assert_eq!(held(&disk, 0..2).await, [0]);
    fill(&disk, 1..2).await;
    assert_eq!(held(&disk, 0..2).await, [0, 1]);
    assert_eq!(disk.counts().faults, 1);
}

/// Opening a pipe blocks until its other end is opened.
#[tokio::test]
async fn a_stalled_disk_holds_few_threads_little_memory_and_no_query() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path(), 1 << 30);
    fill(&disk, 0..2).await;
    let (read, written) = (path(&disk, 0), path(&disk, 2));
    fs::remove_file(&read).unwrap();
    make_pipe(&read);
    make_pipe(&written);

    (2..250).for_each(|number| disk.offer(&file(), &range(number), contents(number)));
    assert_eq!(disk.counts().writes_skipped, 248 - BACKLOG_BYTES as u64 / RANGE_BYTES);
    assert!(join_all((0..50).map(|_| held(&disk, 0..1))).await.concat().is_empty());
    disk.files.env.sleep(PATIENCE).await;
    let at_once = futures::poll!(std::pin::pin!(held(&disk, 1..2)));
    assert_eq!(at_once, std::task::Poll::Ready(vec![]));
    disk.until_stalled_for(PATIENCE).await;

    let ends = [&read, &written].map(|pipe| File::options().read(true).write(true).open(pipe));
    let [read_end, _written_end] = ends.map(Result::unwrap);
    (&read_end).write_all(&[0; READS_AT_ONCE * RANGE_BYTES as usize]).unwrap();
    fill(&disk, 0..0).await;
    while held(&disk, 1..2).await.is_empty() {
        disk.files.env.sleep(PATIENCE / 10).await;
    }
    while disk.short_reads.has_stood_for(Duration::ZERO) {
        disk.files.env.sleep(PATIENCE / 10).await;
    }
    assert_eq!(
        disk.files.env.timeout(2 * PATIENCE, disk.until_stalled_for(Duration::ZERO)).await,
        None
    );
}

#[test]
fn a_stall_does_not_make_a_disk_slow() {
    let (mut speed, mut now) = (Speed::default(), Env::system().now());
    for call in 0..100 {
        let began = now;
        now = now + Duration::from_millis(if call == 50 { 45_000 } else { 5 });
        speed.note_call(200_000, began, now);
    }
    assert!(speed.bytes_per_s().abs_diff(40_000_000) <= 1);
}

#[test]
fn a_file_is_not_written_if_it_would_reach_into_the_space_that_is_to_stay_free() {
    let blocks = |mebibytes: u64| (mebibytes << 20) / 4096;
    assert!(!leaves_enough(blocks(257), 4096, 2 << 20));
    assert!(leaves_enough(blocks(259), 4096, 2 << 20));
}

#[tokio::test(start_paused = true)]
async fn pages_that_adjoin_become_one_file_and_any_part_of_what_is_held_can_be_read() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("0123456789abcdef".repeat(2)), "of an earlier release").unwrap();
    let (disk, env) = (open(dir.path(), 1 << 22), Env::simulated(1));
    let object = Bytes::from_iter((0..900_000).map(|_| env.random_u64() as u8));
    let part = |range: &Range<u64>| object.slice(range.start as usize..range.end as usize);
    let offer = |range: Range<u64>| disk.offer(&file(), &range, part(&range));

    (100..600).rev().for_each(|page| offer(page * 1_000..(page + 1) * 1_000));
    disk.until_written().await;
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    offer(50_000..700_000);
    offer(700_001..900_000);
    disk.until_written().await;
    assert!(disk.counts().written_bytes < 851_000, "what was held is not written again");

    for _ in 0..500 {
        let start = env.random_u64() % 900_000;
        let range = start..900_000.min(start + 1 + (env.random_u64() >> (45 + start % 19)));
        let is_held = range.start >= 50_000 && !range.contains(&700_000);
        assert_eq!(disk.has(&file(), &range), is_held);
        let found = disk.get(&file(), std::slice::from_ref(&range)).await;
        assert!(found == [is_held.then(|| part(&range))], "{range:?}");
    }
}

#[tokio::test]
async fn a_long_queue_at_a_disk_that_makes_progress_is_waited_out() {
    let env = Env::system();
    let queue = ReadQueue::new(&env);
    let slow_read = |note_progress: &dyn Fn()| {
        let (_never_sent, nothing) = std::sync::mpsc::channel::<()>();
        for _ in 0..60 {
            nothing.recv_timeout(PATIENCE / 50).ok();
            note_progress();
        }
    };
    let reads = join_all((0..3 * READS_AT_ONCE).map(|_| queue.clone().run(slow_read))).await;
    assert!(reads.iter().all(Option::is_some));
}

/// The pipe stands for a card that is busy with the scan's reads.
#[tokio::test]
async fn a_light_question_does_not_queue_at_the_disk_behind_a_scan() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Arc::new(open(dir.path(), 1 << 30));
    fill(&disk, 0..2).await;
    let busy = path(&disk, 0);
    fs::remove_file(&busy).unwrap();
    make_pipe(&busy);
    join_all((0..READS_AT_ONCE).map(|_| held(&disk, 0..1))).await;

    let (runner, its_disk) = (crate::runtime::tests::runner(), Arc::clone(&disk));
    let question = crate::runtime::tests::light(&runner).await;
    let found = question.run(async move { Ok(held(&its_disk, 1..2).await) }).await;
    let _end = File::options().read(true).write(true).open(busy).unwrap();
    assert_eq!(found, Ok(vec![1]));
}

#[tokio::test]
async fn a_scan_pauses_between_its_calls_to_the_disk_while_a_question_reads() {
    let env = Env::system();
    let questions = ReadQueue::new(&env);
    let (scans, clock) = (ReadQueue::behind(&questions), env.clone());
    let (has_begun, begun) = oneshot::channel();
    let (has_ended, ended) = std::sync::mpsc::channel::<()>();
    let question = questions.run(move |_| (has_begun.send(()), ended.recv()));
    let scan = async {
        begun.await.unwrap();
        let pause = move |between_calls: &dyn Fn()| {
            let before = clock.now();
            between_calls();
            drop(has_ended);
            clock.since(before)
        };
        scans.run(pause).await
    };
    // On a starved machine the pause may be so long that the read is given up.
    let (_, pause) = tokio::join!(question, scan);
    assert!(pause.is_none_or(|it| it >= PATIENCE / 10), "{pause:?}");
}
