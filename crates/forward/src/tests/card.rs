//! A board with a card that keeps, of what was not synced, whatever the seed likes.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::clock::SECOND_NANOS;
use crate::{Clock, Disk, Reading};

pub(super) const START_NANOS: i64 = 1_800_000_000 * SECOND_NANOS;

#[derive(Clone)]
pub(super) struct Board(pub(super) Arc<Mutex<Machine>>);

pub(super) struct Machine {
    pub(super) random: ChaCha8Rng,
    /// Calls of the disk and of the network so far.
    pub(super) steps: usize,
    /// From these steps on the forwarder is dead, until it is started again.
    pub(super) deaths: Vec<usize>,
    pub(super) is_dead: bool,
    /// This one fails, and the forwarder lives on.
    pub(super) failing_step: Option<usize>,
    pub(super) unreadable_file: Option<String>,
    pub(super) capacity_bytes: usize,
    pub(super) now_nanos: i64,
    pub(super) calendar_error_nanos: i64,
    booted_nanos: i64,
    files: Vec<File>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    /// Each is whole or absent after a power cut, whatever becomes of the others.
    unsynced_changes: Vec<Vec<(String, Option<usize>)>>,
}

#[derive(Default)]
struct File {
    bytes: Vec<u8>,
    synced_bytes: usize,
}

fn folder_of(file: &str) -> &str {
    file.rsplit_once('/').map_or("", |it| it.0)
}

fn apply(names: &mut BTreeMap<String, usize>, change: &[(String, Option<usize>)]) {
    for (name, file) in change {
        match file {
            Some(file) => names.insert(name.clone(), *file),
            None => names.remove(name),
        };
    }
}

impl Board {
    pub(super) fn new(seed: u64) -> Board {
        Board(Arc::new(Mutex::new(Machine {
            random: ChaCha8Rng::seed_from_u64(seed),
            steps: 0,
            deaths: Vec::new(),
            is_dead: false,
            failing_step: None,
            unreadable_file: None,
            capacity_bytes: usize::MAX,
            now_nanos: START_NANOS,
            calendar_error_nanos: 0,
            booted_nanos: START_NANOS,
            files: Vec::new(),
            names: BTreeMap::new(),
            synced_names: BTreeMap::new(),
            unsynced_changes: Vec::new(),
        })))
    }
}

impl Machine {
    pub(super) fn step(&mut self) -> io::Result<()> {
        self.is_dead |= self.deaths.contains(&self.steps);
        let fails = self.is_dead || self.failing_step == Some(self.steps);
        self.steps += 1;
        if fails { Err(io::Error::other("a fault")) } else { Ok(()) }
    }

    /// The board comes back in 1970.
    pub(super) fn cut_power(&mut self) {
        for change in std::mem::take(&mut self.unsynced_changes) {
            if self.random.random() {
                apply(&mut self.synced_names, &change);
            }
        }
        self.names = self.synced_names.clone();
        for file in self.files.iter_mut().filter(|it| it.synced_bytes < it.bytes.len()) {
            let place = self.random.random_range(file.synced_bytes..file.bytes.len());
            match self.random.random_range(0..4) {
                0 => file.bytes.truncate(file.synced_bytes),
                1 => file.bytes.truncate(place),
                2 => file.bytes[file.synced_bytes..=place].fill(0),
                _ => {}
            }
            file.synced_bytes = file.bytes.len();
        }
        self.now_nanos += 60 * SECOND_NANOS;
        (self.booted_nanos, self.calendar_error_nanos) = (self.now_nanos, -self.now_nanos);
    }

    pub(super) fn names(&self, ending: &str) -> Vec<String> {
        self.names.keys().filter(|it| it.ends_with(ending)).cloned().collect()
    }

    pub(super) fn content(&mut self, name: &str) -> io::Result<&mut Vec<u8>> {
        Ok(&mut self.file(name)?.bytes)
    }

    pub(super) fn used_bytes(&self) -> usize {
        self.names.values().map(|&it| self.files[it].bytes.len()).sum()
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        Ok(&mut self.files[*self.names.get(name).ok_or(ErrorKind::NotFound)?])
    }

    fn change(&mut self, change: Vec<(String, Option<usize>)>) {
        apply(&mut self.names, &change);
        self.unsynced_changes.push(change);
    }
}

impl Clock for Board {
    fn read(&self) -> Reading {
        let machine = self.0.lock();
        Reading {
            boot: machine.booted_nanos as u64,
            uptime_nanos: machine.now_nanos - machine.booted_nanos,
            calendar_nanos: machine.now_nanos + machine.calendar_error_nanos,
        }
    }
}

impl Disk for Board {
    fn list(&self, folder: &str, visit: &mut dyn FnMut(&str, u64)) -> io::Result<()> {
        let mut machine = self.0.lock();
        machine.step()?;
        for (name, &file) in machine.names.iter().filter(|it| folder_of(it.0) == folder) {
            visit(name.rsplit('/').next().unwrap(), machine.files[file].bytes.len() as u64);
        }
        Ok(())
    }

    fn read(&self, file: &str) -> io::Result<Vec<u8>> {
        let mut machine = self.0.lock();
        machine.step()?;
        if machine.unreadable_file.as_deref() == Some(file) {
            return Err(io::Error::other("a bad block"));
        }
        machine.content(file).cloned()
    }

    fn write(&self, file: &str, place: u64, bytes: &[u8]) -> io::Result<()> {
        let mut machine = self.0.lock();
        machine.step()?;
        if !machine.names.contains_key(file) {
            machine.files.push(File::default());
            let new = machine.files.len() - 1;
            machine.change(vec![(file.to_owned(), Some(new))]);
        }
        assert_eq!(machine.content(file)?.len() as u64, place);
        let room_bytes = machine.capacity_bytes.saturating_sub(machine.used_bytes());
        machine.content(file)?.extend_from_slice(&bytes[..bytes.len().min(room_bytes)]);
        if bytes.len() > room_bytes { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&self, file: &str, bytes: u64) -> io::Result<()> {
        let mut machine = self.0.lock();
        machine.step()?;
        machine.content(file)?.truncate(bytes as usize);
        Ok(())
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        let machine = &mut *self.0.lock();
        machine.step()?;
        if !["", crate::SET_ASIDE].contains(&path) {
            return machine.file(path).map(|file| file.synced_bytes = file.bytes.len());
        }
        for change in machine.unsynced_changes.extract_if(.., |it| folder_of(&it[0].0) == path) {
            apply(&mut machine.synced_names, &change);
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut machine = self.0.lock();
        machine.step()?;
        let file = *machine.names.get(from).ok_or(ErrorKind::NotFound)?;
        machine.change(vec![(from.to_owned(), None), (to.to_owned(), Some(file))]);
        Ok(())
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        let mut machine = self.0.lock();
        machine.step()?;
        if machine.names.contains_key(file) {
            machine.change(vec![(file.to_owned(), None)]);
        }
        Ok(())
    }
}
