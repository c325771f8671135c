//! A table of lines gains tags and fields between all kinds of other changes, and always has the points of a model.
//!
//! `APIARY_TEST_SEED` plays another story. A failure prints its steps.

use apiary_bucket::Env;
use object_store::ObjectStoreExt;
use reqwest::Method;

use self::Step::*;
use crate::*;

/// Enough for a file with summaries.
const LOAD_POINTS: i64 = 24_000;
const SENSORS: i64 = 8;
const FIRST_SECOND: i64 = 1_772_323_200;

#[derive(Debug, Clone, Copy)]
enum Step {
    /// A line brings a tag, while another node corrects the old point at its sensor and time.
    NewTag,
    NewField,
    /// Many new points, of which some have the newest tag.
    Load,
    Correct,
    Update,
    Delete,
    Tidy,
    /// Takes the table back so many steps.
    Restore(usize),
    /// A person takes the later tags out of the series.
    ChooseSeries,
    /// Goes on from a backup, in another bucket.
    Move,
    /// Loses every summary, and repairs the table.
    Repair,
}

/// Its sensor, its second, and the number of its further tag, if it has one.
type Key = (i64, i64, Option<usize>);
/// The values of `v`, and the number of its further field, which has that value too.
type Points = BTreeMap<Key, (i64, Option<usize>)>;

struct Story {
    rig: Rig,
    dice: Env,
    points: Points,
    tags: usize,
    fields: usize,
    next_second: i64,
}

async fn send(client: &Client, points: &[(Key, i64, Option<usize>)]) {
    let line = |&((sensor, second, tag), v, field): &(Key, i64, Option<usize>)| {
        let tag = tag.map(|it| format!(",tag{it}=x")).unwrap_or_default();
        let field = field.map(|it| format!(",field{it}={it}i")).unwrap_or_default();
        format!("t,sensor=s{sensor}{tag} v={v}i{field} {second}\n")
    };
    let body = String::from_iter(points.iter().map(line));
    eventually(async || {
        let request = client.request(Method::POST, "/api/v2/write?precision=s").body(body.clone());
        let status = request.send().await.unwrap().status().as_u16();
        assert!(matches!(status, 204 | 429 | 503), "{status}");
        status == 204
    })
    .await;
}

impl Story {
    fn below(&self, end: usize) -> usize {
        self.dice.random_u64() as usize % end
    }

    fn client(&self) -> Client {
        self.rig.client().at(self.below(2))
    }

    async fn ask(&self, sql: &str) -> Vec<String> {
        let answer = self.client().sql_patiently(sql).await;
        let mut lines = answer.unwrap_or_else(|error| panic!("{sql}: {error}")).lines();
        lines.sort();
        lines
    }

    /// Sends each batch to a node of its own, all at once.
    async fn write(&mut self, batches: &[Vec<(Key, i64, Option<usize>)>]) {
        let clients = self.rig.client().at_each_node();
        futures::future::join_all(clients.iter().zip(batches).map(|(it, lines)| send(it, lines)))
            .await;
        for &(key, v, field) in batches.iter().flatten() {
            let stored = self.points.get(&key).and_then(|it| it.1);
            self.points.insert(key, (v, field.or(stored)));
        }
    }

    async fn take(&mut self, step: Step, past: &[(u64, Points)]) {
        let some = *self.points.keys().nth(self.below(self.points.len())).unwrap();
        let (sensor, second, _) = some;
        let value = 1_000 + past.len() as i64;
        let place = format!("sensor = 's{sensor}' AND time = to_timestamp({second})");
        let is_there = |key: &Key| (key.0, key.1) == (sensor, second);
        match step {
            NewTag => {
                self.tags += 1;
                let tagged = (sensor, second, Some(self.tags - 1));
                self.write(&[vec![(tagged, value, None)], vec![(some, -value, None)]]).await;
            }
            NewField => {
                (self.fields, self.next_second) = (self.fields + 1, self.next_second + 1);
                let key = (sensor, self.next_second - 1, None);
                self.write(&[vec![(key, value, Some(self.fields - 1))]]).await;
            }
            Load => {
                let (first, tag) = (self.next_second, self.tags.checked_sub(1));
                self.next_second += LOAD_POINTS / SENSORS;
                let point = |n: i64| {
                    let key = (n % SENSORS, first + n / SENSORS, tag.filter(|_| n % 4 == 0));
                    (key, n % 97, self.fields.checked_sub(1).filter(|_| n % 3 == 0))
                };
                self.write(&[(0..LOAD_POINTS).map(point).collect()]).await;
            }
            Correct => self.write(&[vec![(some, value, None)]]).await,
            Update => {
                self.ask(&format!("UPDATE t SET v = {value} WHERE {place}")).await;
                self.points.iter_mut().filter(|it| is_there(it.0)).for_each(|it| it.1.0 = value);
            }
            Delete => {
                // Only the points that lack the newest tag, as those of older files do.
                let tag = self.tags.checked_sub(1);
                let lacks = tag.map(|it| format!("AND tag{it} IS NULL")).unwrap_or_default();
                self.ask(&format!("DELETE FROM t WHERE {place} {lacks}")).await;
                self.points.retain(|key, _| !is_there(key) || tag.is_some() && key.2 == tag);
            }
            Tidy => drop(self.client().until_tidy("t", PATIENCE).await.unwrap()),
            Restore(back) => {
                let (version, points) = &past[past.len().saturating_sub(back)];
                self.ask(&format!("RESTORE TABLE t TO VERSION {version}")).await;
                self.points = points.clone();
            }
            ChooseSeries => drop(self.ask("ALTER TABLE t SET (series = 'sensor')").await),
            Move => {
                let archive = self.rig.dir().join("archive").display().to_string();
                run(&mut command(&self.rig, &format!("backup --to {archive}"))).await.unwrap();
                let spare = start(0, node_config()).await;
                run(&mut command(&spare, &format!("restore --from {archive}"))).await.unwrap();
                spare.add_nodes(2, node_config()).await.unwrap();
                self.rig = spare;
            }
            Repair => {
                self.client().until_tidy("t", PATIENCE).await.unwrap();
                for key in keys(&self.rig, "summaries/t/").await {
                    self.rig.bucket().delete(&key.into()).await.unwrap();
                }
                let outcome = json(&mut command(&self.rig, "repair --yes")).await;
                let report = run(&mut command(&self.rig, "check")).await.unwrap();
                assert!(!report.contains("summaries/"), "{outcome}\n{report}");
            }
        }
    }

    async fn check(&self) {
        let mut totals = BTreeMap::<_, (u64, i64)>::new();
        for (&(sensor, _, tag), &(v, field)) in &self.points {
            let total = totals.entry((sensor, tag, field)).or_default();
            *total = (total.0 + 1, total.1 + v);
        }
        let cells = |count: usize, own: Option<usize>, value: &dyn Fn(usize) -> String| {
            let cell = |it| if own == Some(it) { value(it) + "," } else { "NULL,".to_owned() };
            String::from_iter((0..count).map(cell))
        };
        let mut expected =
            Vec::from_iter(totals.iter().map(|(&(sensor, tag, field), (n, sum))| {
                let tags = cells(self.tags, tag, &|_| "x".into());
                format!(
                    "s{sensor},{tags}{}{n},{sum}",
                    cells(self.fields, field, &|it| it.to_string())
                )
            }));
        expected.sort();
        let tags = String::from_iter((0..self.tags).map(|it| format!("tag{it}, ")));
        let fields = String::from_iter((0..self.fields).map(|it| format!("field{it}, ")));
        let by_all = format!("SELECT sensor, {tags}{fields} count(*), sum(v) FROM t GROUP BY ALL");
        assert_eq!(self.ask(&by_all).await, expected);

        let sum = |keeps: &dyn Fn(&Key) -> bool| {
            let kept = self.points.iter().filter(|it| keeps(it.0));
            [kept.map(|it| it.1.0).sum::<i64>().to_string()]
        };
        assert_eq!(self.ask("FROM total").await, sum(&|_| true));
        for tag in 0..self.tags {
            let sql = |test| format!("SELECT coalesce(sum(v), 0) FROM t WHERE tag{tag} {test}");
            assert_eq!(self.ask(&sql("= 'x'")).await, sum(&|it| it.2 == Some(tag)));
            assert_eq!(self.ask(&sql("IS NULL")).await, sum(&|it| it.2 != Some(tag)));
        }
    }
}

async fn play(seed: u64) {
    let (rig, dice) = (start(2, node_config()).await, Env::simulated(seed));
    let (points, next_second) = (Points::new(), FIRST_SECOND);
    let mut story = Story { rig, dice, points, tags: 0, fields: 0, next_second };
    story.write(&[vec![((0, FIRST_SECOND - 1, None), 0, None)]]).await;
    story.ask("CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t").await;

    let mut rest = vec![NewTag, NewTag, NewField, Load, Load, Correct, Correct, Update, Delete];
    rest.extend([Tidy, Tidy, Restore(2), Restore(5), ChooseSeries, Move, Repair]);
    rest.sort_by_cached_key(|_| story.dice.random_u64());
    let mut past = Vec::new();
    for step in [Load, Tidy, NewTag].into_iter().chain(rest) {
        println!("seed {seed}: {step:?}");
        past.push((story.client().table("t").await.unwrap().version, story.points.clone()));
        story.take(step, &past).await;
        story.check().await;
        if matches!(step, Move | Repair) {
            past.clear();
        }
    }
}

#[tokio::test]
async fn new_tags_and_fields_lose_and_double_no_point_whatever_else_happens() {
    let seed = std::env::var("APIARY_TEST_SEED").map_or(0, |seed| seed.parse().unwrap());
    tokio::join!(play(seed), play(seed + 1));
}
