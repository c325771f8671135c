//! What a node keeps in memory for each table. A simulation runs on one thread, so its heap can be
//! counted exactly, which the size of a process cannot.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Alteration, Append, Error, Memory};
use arrow::array::{ArrayRef, Float64Array, RecordBatch};
use bytes::Bytes;
use tokio::time::sleep;

use crate::farm::{Node, rows, seconds};
use crate::many_tables::{name, write};

const NODE_BYTES: isize = 256 << 20;

thread_local! {
    static HEAP_BYTES: Cell<isize> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(bytes: isize) {
    HEAP_BYTES.set(HEAP_BYTES.get() + bytes);
    PEAK_BYTES.set(PEAK_BYTES.get().max(HEAP_BYTES.get()));
}

// SAFETY: each call is passed on as it is, and counting allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        unsafe { System.realloc(pointer, layout, size) }
    }
}

/// An object of the simulated store, which is no part of a node's heap.
struct Uncounted(Box<[u8]>);

impl Uncounted {
    fn copy_of(bytes: &[u8]) -> Bytes {
        count(-(bytes.len() as isize));
        Bytes::from_owner(Uncounted(bytes.into()))
    }
}

impl AsRef<[u8]> for Uncounted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Uncounted {
    fn drop(&mut self) {
        count(self.0.len() as isize);
    }
}

fn smallest_node(store: &SimStore) -> Node {
    let mut node = Node::with_heartbeat(store, None);
    node.tables.keep_within(Arc::new(Memory::new(NODE_BYTES as usize)));
    node.begin_all_upkeep();
    node
}

/// What a node keeps once it has written to so many tables, and the most that the next takes as it starts.
async fn bytes_for(tables: usize) -> [isize; 2] {
    let store = SimStore::new(0, Profile::near());
    let (node, schema) = (smallest_node(&store), rows(0..0).schema());
    for table in 0..tables {
        let created = node.tables.create(&name(table), &schema, &[].into(), None).await;
        created.expect("it is created");
        write(&node, table, 0).await;
    }
    sleep(seconds(30)).await;
    let with_node = HEAP_BYTES.get();
    drop(node);
    sleep(seconds(5)).await;
    let without = HEAP_BYTES.get();

    PEAK_BYTES.set(without);
    let _next = smallest_node(&store);
    sleep(seconds(150)).await;
    [with_node - without, PEAK_BYTES.get() - without]
}

/// Lines may make 10,000 tables. Making them all would take minutes, so this goes by the first few hundred.
/// The program itself and the requests under way need the other half of the node.
#[tokio::test(start_paused = true)]
async fn all_the_tables_that_lines_may_make_fit_the_smallest_node() {
    let (few, more) = (bytes_for(300).await, bytes_for(700).await);
    let for_all = [0, 1].map(|at| few[at] + (more[at] - few[at]) / 400 * 10_000);
    println!("bytes for 300 tables: {few:?}, for 700: {more:?}, for all: {for_all:?}");
    assert!(for_all.iter().all(|&bytes| bytes <= NODE_BYTES / 2), "they would take {for_all:?}");
}

/// Beside the program, a node that keeps more than this has no room for a query that spills.
#[tokio::test(start_paused = true)]
async fn all_the_tables_that_lines_may_make_leave_the_smallest_node_room_for_queries() {
    let (few, more) = (bytes_for(300).await[0], bytes_for(700).await[0]);
    let for_all = few + (more - few) / 400 * 10_000;
    println!("bytes for all: {for_all}");
    assert!(for_all <= NODE_BYTES / 4, "each table that is written keeps memory: {for_all} in all");
}

/// For each table that is long gone: the bytes that the node which wrote it keeps, and the keys of one in the bucket.
async fn remains_of_a_dropped_table() -> (isize, Vec<String>) {
    let remains = async |tables| {
        let store = SimStore::new(0, Profile::near());
        let (node, options) = (smallest_node(&store), [("history".into(), "5s".into())].into());
        for table in 0..tables {
            node.tables
                .create(&name(table), &rows(0..0).schema(), &options, None)
                .await
                .expect("it is created");
            write(&node, table, 0).await;
            node.tables.drop_table(&name(table), None).await.expect("it is dropped");
        }
        sleep(seconds(1_800)).await;
        let with_node = HEAP_BYTES.get();
        drop(node);
        sleep(seconds(5)).await;
        let bytes = with_node - HEAP_BYTES.get();
        (bytes, Vec::from_iter(store.contents("").into_keys().filter(|it| it.contains("/t1/"))))
    };
    let ((few, _), (more, keys)) = (remains(20).await, remains(100).await);
    println!("{} bytes for each, and {keys:?}", (more - few) / 80);
    ((more - few) / 80, keys)
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_long_gone_keeps_no_writer_and_no_wake_hints() {
    let (bytes, keys) = remains_of_a_dropped_table().await;
    assert!(bytes < 10_000, "each keeps {bytes} bytes");
    assert!(!keys.is_empty() && !keys.iter().any(|it| it.contains("bell")), "{keys:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a dropped name stays")]
async fn a_table_that_is_long_gone_takes_no_memory() {
    let (bytes, _) = remains_of_a_dropped_table().await;
    assert!(bytes < 200, "a dropped name stays, with {bytes} bytes");
}

async fn write_wide_tables(node: &Node, tables: usize) {
    let column = |at| (format!("f{at:0>100}"), Arc::new(Float64Array::from(vec![1.0])) as ArrayRef);
    let row = RecordBatch::try_from_iter((0..1_000).map(column)).expect("it is one row");
    let fill = async |mut append: Append| append.push(row.clone()).await.map(|()| append);
    for name in (0..tables).map(name) {
        node.tables.create(&name, &row.schema(), &[].into(), None).await.expect("it is created");
        node.tables.ingest::<Error, _>(&name, None, &fill).await.expect("the store is well");
    }
}

/// What a node keeps once it has written a row to each of a hundred very wide tables, and the most that it took.
async fn bytes_for_wide_tables() -> [isize; 2] {
    let store = SimStore::new(0, Profile::near());
    let node = smallest_node(&store);
    write_wide_tables(&node, 100).await;
    sleep(seconds(30)).await;
    let (with_node, peak) = (HEAP_BYTES.get(), PEAK_BYTES.get());
    drop(node);
    sleep(seconds(5)).await;
    [with_node, peak].map(|bytes| bytes - HEAP_BYTES.get())
}

#[tokio::test(start_paused = true)]
async fn wide_tables_are_closed_before_they_fill_the_smallest_node() {
    let [kept_bytes, peak_bytes] = bytes_for_wide_tables().await;
    println!("kept: {kept_bytes}, peak: {peak_bytes}");
    assert!(kept_bytes <= NODE_BYTES / 4, "it keeps {kept_bytes} bytes");
}

/// A node that starts has all of them to tend. The program and the requests under way need the other half of it.
#[tokio::test(start_paused = true)]
async fn the_upkeep_of_wide_tables_fits_the_smallest_node() {
    let store = SimStore::new(0, Profile::near());
    store.damage_writes(|_, bytes| Some(Uncounted::copy_of(&bytes)));
    let writer = Node::with_heartbeat(&store, None);
    write_wide_tables(&writer, 200).await;
    writer.member.leave().await;
    drop(writer);
    sleep(seconds(5)).await;

    let without = HEAP_BYTES.get();
    PEAK_BYTES.set(without);
    let _node = smallest_node(&store);
    sleep(seconds(30)).await;
    let peak_bytes = PEAK_BYTES.get() - without;
    println!("peak: {peak_bytes}");
    assert!(peak_bytes <= NODE_BYTES / 2, "the upkeep of wide tables fills a node: {peak_bytes}");
}

/// As above, but each table has a few more rows and columns, and so files to merge.
#[tokio::test(start_paused = true)]
async fn the_upkeep_of_wide_tables_that_are_being_written_fits_the_smallest_node() {
    const TABLES: usize = 64;
    let store = SimStore::new(0, Profile::near());
    store.damage_writes(|_, bytes| Some(Uncounted::copy_of(&bytes)));
    let column = |at| (format!("f{at:0>100}"), Arc::new(Float64Array::from(vec![1.0])) as ArrayRef);
    let row = |width| RecordBatch::try_from_iter((0..width).map(column)).expect("it is one row");
    let without = HEAP_BYTES.get();
    PEAK_BYTES.set(without);
    let node = smallest_node(&store);
    for width in 900..905 {
        let row = row(width);
        let fill = async |mut append: Append| append.push(row.clone()).await.map(|()| append);
        for name in (0..TABLES).map(name) {
            if width == 900 {
                node.tables.create(&name, &row.schema(), &[].into(), None).await.unwrap();
            } else {
                let added = row.schema().field(width - 1).clone().with_nullable(true);
                let wider = Alteration::default().add_column(&added);
                let table = node.tables.snapshot(&name).await.unwrap();
                node.tables.alter(&table, wider.unwrap(), None).await.unwrap();
            }
            node.tables.ingest::<Error, _>(&name, None, &fill).await.unwrap();
        }
    }
    sleep(seconds(30)).await;
    let peak_bytes = PEAK_BYTES.get() - without;
    println!("peak: {peak_bytes}");
    assert!(peak_bytes <= NODE_BYTES / 2, "the merging of wide tables fills a node: {peak_bytes}");
}

/// The claim stands for writes, for which each merge waits a few seconds while the others wait for it.
#[tokio::test(start_paused = true)]
async fn merges_that_wait_for_their_turn_keep_no_wide_table_in_memory() {
    let store = SimStore::new(0, Profile::near());
    store.damage_writes(|_, bytes| Some(Uncounted::copy_of(&bytes)));
    let writer = Node::with_heartbeat(&store, None);
    write_wide_tables(&writer, 80).await;
    let value: ArrayRef = Arc::new(Float64Array::from(vec![2.0]));
    for name in (0..80).map(name) {
        let fill = async |mut append: Append| {
            let schema = append.definition().schema.clone();
            let columns = vec![value.clone(); schema.fields().len()];
            append.push(RecordBatch::try_new(schema, columns).unwrap()).await.map(|()| append)
        };
        writer.tables.ingest::<Error, _>(&name, None, &fill).await.expect("the store is well");
    }
    writer.member.leave().await;
    drop(writer);
    sleep(seconds(10)).await;

    let without = HEAP_BYTES.get();
    let node = smallest_node(&store);
    let _writes = node.tables.memory().claim(2 * NODE_BYTES as usize);
    sleep(seconds(20)).await;
    let kept_bytes = HEAP_BYTES.get() - without;
    println!("kept: {kept_bytes}");
    assert!(kept_bytes <= NODE_BYTES / 4, "merges that wait keep {kept_bytes} bytes");
}

/// The claim stands for merges, which have the node's memory for a few seconds.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a listing was refused while merges had the memory")]
async fn wide_tables_are_listed_while_merges_have_the_memory() {
    let store = SimStore::new(0, Profile::near());
    let node = Node::with_heartbeat(&store, None);
    node.tables.keep_within(Arc::new(Memory::new(NODE_BYTES as usize)));
    write_wide_tables(&node, 20).await;
    let claim = node.tables.memory().claim(2 * NODE_BYTES as usize);
    let merges = async move {
        sleep(seconds(5)).await;
        drop(claim);
    };
    let (listed, ()) = tokio::join!(node.tables.list(drop), merges);
    let is_refused = matches!(listed, Err(Error::TooManyToList));
    assert!(!is_refused, "a listing was refused while merges had the memory");
}
