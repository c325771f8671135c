//! Random questions, most of which summaries can answer, and some of which only look as if they could.

use apiary_bucket::Env;

const ZONES: &[&str] = &[
    "Europe/London",
    "America/St_Johns",
    "Asia/Kolkata",
    "Asia/Kathmandu",
    "Australia/Lord_Howe",
    "+02:00",
];
const MEASURES: &[&str] = &["moisture", "moisture", "ticks", "price", "depth"];

pub(super) struct Questions(pub(super) Env);

impl Questions {
    pub(super) fn next(&mut self) -> String {
        if self.below(5) == 0 { self.latest() } else { self.aggregate() }
    }

    fn below(&self, bound: u64) -> u64 {
        self.0.random_u64() % bound
    }

    fn pick(&self, choices: &[&str]) -> String {
        choices[self.below(choices.len() as u64) as usize].to_owned()
    }

    fn some(&self, least: u64, most: u64, make: impl Fn(&Self) -> String) -> Vec<String> {
        let mut made: Vec<_> =
            (0..least + self.below(most - least + 1)).map(|_| make(self)).collect();
        made.sort();
        made.dedup();
        made
    }

    fn instant(&self) -> String {
        let day = self.pick(&["02", "03", "04", "10", "23", "24", "25", "25", "26", "31"]);
        let (hour, minute, second) = (self.below(24), self.below(60), self.below(60));
        let time = match self.below(4) {
            0 => "00:00:00".into(),
            1 => format!("{hour:02}:00:00"),
            2 => format!("{hour:02}:{:02}:00", minute / 15 * 15),
            _ => format!("{hour:02}:{minute:02}:{second:02}"),
        };
        format!("TIMESTAMP '2026-10-{day}T{time}'")
    }

    fn time(&self) -> String {
        match self.below(8) {
            0 | 1 => format!("(ts AT TIME ZONE '{}')", self.pick(ZONES)),
            2 => format!("to_local_time(ts AT TIME ZONE '{}')", self.pick(ZONES)),
            3 => format!(
                "(ts + INTERVAL '{}')",
                self.pick(&["6 hours", "30 minutes", "1 day", "1 month", "7 seconds"])
            ),
            _ => "ts".into(),
        }
    }

    fn bucket(&self) -> String {
        let time = self.time();
        let seconds = self.pick(&["900", "3600", "7200", "86400", "100000", "604800"]);
        match self.below(12) {
            0..=2 => format!(
                "date_trunc('{}', {time})",
                self.pick(&["hour", "day", "week", "month", "year"])
            ),
            3 => format!("date_bin(INTERVAL '{seconds} seconds', {time})"),
            4 => format!("date_bin(INTERVAL '{seconds} seconds', ts, {})", self.instant()),
            5 | 6 => format!(
                "date_part('{}', {time})",
                self.pick(&["minute", "hour", "dow", "day", "week", "month", "doy"])
            ),
            7 => format!("CAST({time} AS DATE)"),
            8 => format!("floor(extract(epoch FROM {time}) / {seconds})"),
            9 => format!(
                "to_unixtime({time}) % {seconds} / {}",
                self.pick(&["450", "3600", "43200"])
            ),
            10 => {
                format!("to_char({time}, '{}')", self.pick(&["%Y-%m", "%a %H", "%F", "%M", "%S"]))
            }
            _ => format!(
                "CAST({time} AS TIME) < TIME '{}'",
                self.pick(&["01:30:00", "06:00:00", "23:30:00"])
            ),
        }
    }

    fn condition(&self) -> String {
        match self.below(16) {
            14 | 15 => {
                let (time, instant) = (self.time(), self.instant());
                let sign = self.pick(&[">=", "<", "=", "<>"]);
                self.pick(&[
                    &format!("CAST({time} AS DATE) {sign} CAST({instant} AS DATE)"),
                    &format!("date_trunc('minute', {time}) {sign} {instant}"),
                    &format!("{instant} - ts {sign} INTERVAL '90 minutes'"),
                    &format!("coalesce(ts, {instant}) {sign} {instant}"),
                ])
            }
            0..=2 => format!("ts {} {}", self.pick(&[">=", ">", "<", "<="]), self.instant()),
            3 | 4 => format!("ts BETWEEN {} AND TIMESTAMP '2026-11-01T03:00:01'", self.instant()),
            5 => format!("(ts < {} OR r.field = 1)", self.instant()),
            6 => format!("extract(hour FROM {}) BETWEEN 1 AND 5", self.time()),
            7 | 8 => format!("{} IS NOT NULL", self.pick(MEASURES)),
            9 => {
                self.pick(&["moisture < 1050", "moisture IS NULL", "ts IS NULL", "r.field IS NULL"])
            }
            _ => self.pick(&[
                "r.field = 1",
                "r.field <> 2",
                "sensor IN ('s0', 's7')",
                "sensor LIKE 's1%'",
                "mode = 'test'",
                "sensor = ANY(CAST('{s2,s10,NULL}' AS TEXT[]))",
                "upper(sensor) || r.field ~ '^S[45]'",
                "date_trunc('hour', ts) IN ('2026-10-03 04:00', '2026-10-25 01:00')",
            ]),
        }
    }

    fn source(&self, is_joined: bool) -> String {
        let tables = match is_joined {
            false => "readings r".into(),
            true => self.pick(&[
                "readings r JOIN fields f ON r.field = f.field",
                "readings r LEFT JOIN fields f ON r.field = f.field AND mode = 'live'",
                "fields f LEFT JOIN readings r ON r.field = f.field AND ts >= TIMESTAMP '2026-10-24T03:07:00'",
                "fields f FULL JOIN readings r ON r.field = f.field",
                "fields f JOIN readings r ON r.field < f.area",
            ]),
        };
        let mut conditions = self.some(0, 2, Self::condition);
        if self.below(10) == 0 {
            conditions.push(format!(
                "r.field {}IN (SELECT field FROM fields WHERE area > 1)",
                self.pick(&["", "NOT "])
            ));
        }
        format!(
            "{tables} WHERE {}",
            ["true".to_owned()].into_iter().chain(conditions).collect::<Vec<_>>().join(" AND ")
        )
    }

    fn function(&self, is_joined: bool) -> String {
        let measure = self.pick(MEASURES);
        // Integers near 2^63 have no spread that a double can hold.
        let small = measure.replace("ticks", "depth");
        let function = match self.below(16) {
            12 => {
                let value = self.pick(&[
                    &format!("round({measure} * 1.8 + 32, 1)"),
                    &format!("{measure} * 2 - 1"),
                    &format!("100 - {measure}"),
                    &format!("CASE WHEN r.field = 1 THEN {measure} ELSE 3 END"),
                    &format!("coalesce({measure}, 2000)"),
                ]);
                format!("{}({value})", self.pick(&["min", "max"]))
            }
            13 => format!("{}({})", self.pick(&["min", "max"]), self.bucket()),
            14 | 15 => {
                let value = self.pick(&[
                    "price * 4 + 1",
                    "price / 1000",
                    "price / 3",
                    "price * r.field",
                    "-coalesce(price, 7)",
                    "CASE WHEN mode = 'test' THEN price ELSE 0 END",
                    "CAST(price AS DECIMAL(9, 1)) * 2",
                ]);
                format!("{}({value})", self.pick(&["sum", "avg", "count", "max"]))
            }
            0..=4 => format!("{}({measure})", self.pick(&["count", "sum", "avg", "min", "max"])),
            5 => {
                format!("{}({small})", self.pick(&["stddev", "var_samp", "stddev_pop", "var_pop"]))
            }
            6 | 7 => "count(*)".into(),
            8 => format!("sum(CASE WHEN r.field = 1 THEN {measure} END)"),
            9 if is_joined => self.pick(&["sum(area)", "avg(area)", "count(crop)", "max(crop)"]),
            _ => self.pick(&[
                "min(ts)",
                "max(ts)",
                "count(ts)",
                "count(DISTINCT sensor)",
                "sum(r.field)",
                "max(mode)",
                "count(DISTINCT depth)",
            ]),
        };
        if self.below(10) == 0 {
            format!("{function} FILTER (WHERE {})", self.condition())
        } else {
            function
        }
    }

    fn aggregate(&self) -> String {
        let is_joined = self.below(4) == 0;
        let groups = self.some(0, 2, |this| match this.below(5) {
            0 if is_joined => "crop".into(),
            0 | 1 => this.pick(&["r.field", "sensor", "mode", "r.field % 2"]),
            _ => this.bucket(),
        });
        let functions = self.some(1, 3, |this| this.function(is_joined));
        let columns = groups.iter().chain(&functions).enumerate();
        let columns: Vec<_> =
            columns.map(|(index, column)| format!("{column} AS c{index}")).collect();
        let select = format!("SELECT {} FROM {}", columns.join(", "), self.source(is_joined));
        if groups.is_empty() {
            return select;
        }
        match groups.join(", ") {
            groups if groups == "r.field, sensor" => format!("{select} GROUP BY ROLLUP ({groups})"),
            groups => format!("{select} GROUP BY {groups}"),
        }
    }

    /// An aggregate that looks at the values of a reading, and now and then at those of another.
    pub(super) fn about_values(&self) -> String {
        let measure = self.pick(MEASURES);
        let usually = || if self.below(8) == 0 { self.pick(MEASURES) } else { measure.clone() };
        let is_joined = self.below(4) == 0;
        let mut source = self.source(is_joined);
        for test in self.some(0, 2, |this| this.test_of(&usually(), is_joined)) {
            source = match self.below(6) {
                0 if is_joined => source.replacen(" WHERE ", &format!(" AND {test} WHERE "), 1),
                _ => format!("{source} AND {test}"),
            };
        }
        let groups = self.some(0, 2, |this| match this.below(8) {
            0 => this.pick(&[&measure, &format!("floor({measure} / 2)")]),
            1 => this.test_of(&usually(), is_joined),
            2 => this.bucket(),
            3 => this.pick(&["date_trunc('hour', ts)", "date_trunc('day', ts)"]),
            _ => this.pick(&["r.field", "sensor"]),
        });
        let functions = self.some(1, 2, |this| this.function_of(&usually(), is_joined));
        let columns = groups.iter().chain(&functions).enumerate();
        let columns = Vec::from_iter(columns.map(|(index, it)| format!("{it} AS c{index}")));
        let select = format!("SELECT {} FROM {source}", columns.join(", "));
        if groups.is_empty() { select } else { format!("{select} GROUP BY {}", groups.join(", ")) }
    }

    /// Aggregates that only compare one reading with constants, which are often at the ends of bins.
    pub(super) fn about_limits(&self) -> String {
        let (measure, least, step) = match self.below(4) {
            0 => ("ticks", 0.0, 16.0),
            1 => ("depth", 9.0, 1.0 / 16.0),
            _ => ("moisture", -7.0, 0.25),
        };
        let test = || {
            let [one, other] = [(); 2].map(|()| least + step * self.below(56) as f64);
            let sign = self.pick(&["<", "<=", ">", ">=", ">", "=", "<>"]);
            match self.below(8) {
                0 => self.test_of(measure, false),
                1 => format!("{measure} {}BETWEEN {one} AND {other}", self.pick(&["", "NOT "])),
                2 => format!("{measure} {sign} {}", one + step / 3.0),
                _ => format!("{measure} {sign} {one}"),
            }
        };
        let functions = self.some(1, 3, |this| {
            let function = this.pick(&[
                "count(*)",
                "count(?)",
                "sum(?)",
                "avg(?)",
                "min(?)",
                "max(?)",
                "min(ts)",
                "max(ts)",
                "avg(? * 2 + 1)",
                "max(round(?))",
                "count(DISTINCT CAST(ts AS DATE))",
            ]);
            match this.below(8) {
                0 => format!("{} FILTER (WHERE {})", function.replace('?', measure), test()),
                1 => format!("avg(CASE WHEN {} THEN 1e0 ELSE 0e0 END)", test()),
                _ => function.replace('?', measure),
            }
        });
        let functions = functions.iter().enumerate().map(|(index, it)| format!("{it} AS c{index}"));
        let keys =
            self.pick(&["sensor", "sensor, mode", "sensor, CAST(ts AS DATE)", "left(sensor, 2)"]);
        let filter = if self.below(5) == 0 { "true".into() } else { test() };
        let source = format!("{} AND {filter}", self.source(self.below(5) == 0));
        match self.below(10) {
            0 => {
                format!("SELECT DISTINCT ON (sensor) sensor, ts FROM {source} ORDER BY sensor, ts")
            }
            _ => {
                let functions = Vec::from_iter(functions).join(", ");
                format!("SELECT {keys}, {functions} FROM {source} GROUP BY {keys}")
            }
        }
    }

    /// Which groups have any row with a reading between two limits.
    pub(super) fn about_two_limits(&self) -> String {
        let is_joined = self.below(4) == 0;
        let (measure, least, steps) = match self.below(4) {
            0 => ("ticks", 99.0, 100),
            1 => ("depth", 9.0, 16),
            _ => ("moisture", -9.0, 84),
        };
        let low = least + self.below(steps) as f64 / 4.0;
        let high = low + [0.0, 0.5, 3.0, 6.0, 80.0][self.below(5) as usize];
        let (above, below) = (self.pick(&[">", ">="]), self.pick(&["<", "<="]));
        let source = format!(
            "{} AND {measure} {above} {low} AND {measure} {below} {high}",
            self.source(is_joined)
        );
        let bucket = self.pick(&["date_trunc('hour', ts)", "CAST(ts AS DATE)", &self.bucket()]);
        let key = self.pick(&["sensor", "r.field"]);
        match self.below(4) {
            0 => format!("SELECT DISTINCT {key}, {bucket} FROM {source}"),
            1 => format!("SELECT {key}, count(DISTINCT {bucket}) FROM {source} GROUP BY 1"),
            2 => format!(
                "SELECT {bucket}, count(DISTINCT sensor), max(mode) FROM {source} GROUP BY 1"
            ),
            _ => format!("SELECT {key}, {bucket}, min({measure}) FROM {source} GROUP BY 1, 2"),
        }
    }

    /// The rows with the highest or lowest values of a reading. Each has only one right answer.
    pub(super) fn about_extremes(&self) -> String {
        let (measure, is_joined) = (self.pick(MEASURES), self.below(5) == 0);
        let mut source = self.source(is_joined);
        for test in self.some(0, 1, |this| this.test_of(&measure, is_joined)) {
            source = format!("{source} AND {test}");
        }
        let key = self.pick(&["sensor", "r.field", "mode", "date_trunc('day', ts)"]);
        let way = self.pick(&["ASC", "DESC", "DESC NULLS LAST", "ASC NULLS FIRST"]);
        let ties = self.pick(&["ts, sensor", "ts DESC, sensor", "sensor, ts"]);
        let (order, row) = (format!("{measure} {way}, {ties}"), format!("ts, sensor, {measure}"));
        let extreme = self.pick(&["min", "max"]);
        match self.below(8) {
            7 => format!(
                "SELECT {key}, {} FROM {source} AND {} GROUP BY 1",
                self.pick(&["min(ts)", "max(ts)", "min(ts), max(ts)"]),
                self.test_of(&measure, is_joined)
            ),
            6 => format!(
                "SELECT k, {extreme}(x), count(DISTINCT x), max(place) FROM (SELECT {key} AS k, {measure} AS x,
                   {}() OVER (PARTITION BY {key} ORDER BY {measure} {way}) AS place FROM {source}) WHERE place {} GROUP BY 1",
                self.pick(&["cume_dist", "percent_rank", "rank"]),
                self.pick(&[">= 0.3", "<= 0.9", "< 500"])
            ),
            0 => format!("SELECT DISTINCT ON ({key}) {row} FROM {source} ORDER BY {key}, {order}"),
            1 => format!("SELECT {row} FROM {source} ORDER BY {order} LIMIT {}", 1 + self.below(9)),
            2 => format!(
                "SELECT {row} FROM {source} QUALIFY row_number() OVER (PARTITION BY {key} ORDER BY {order}) {}",
                self.pick(&["= 1", "<= 3", "= 2"])
            ),
            3 => format!(
                "SELECT {row} FROM {source} QUALIFY rank() OVER (PARTITION BY {key} ORDER BY {measure} {way}) <= 2"
            ),
            4 => format!(
                "SELECT {row} FROM {source} QUALIFY {measure} = {extreme}({measure}) OVER (PARTITION BY {key})"
            ),
            _ => format!(
                "SELECT {key}, {extreme}({measure}), {}(ts ORDER BY {order}) FILTER (WHERE {}) FROM {source} GROUP BY 1",
                self.pick(&["first_value", "last_value"]),
                self.test_of(&measure, is_joined)
            ),
        }
    }

    /// One row of each group, of which only the time, the series and one reading are shown.
    pub(super) fn about_records(&self) -> String {
        let (measure, is_joined) = (self.pick(MEASURES), self.below(5) == 0);
        let mut source = self.source(is_joined);
        for test in self.some(0, 2, |this| this.test_of(&measure, is_joined)) {
            source = format!("{source} AND {test}");
        }
        let key = self.pick(&["sensor", "r.field", "sensor, date_trunc('day', ts)"]);
        let order = || {
            let way = self.pick(&["ASC", "DESC", "DESC NULLS LAST", "ASC NULLS FIRST"]);
            let time = self.pick(&["ts, sensor", "ts DESC, sensor", "sensor, ts"]);
            self.pick(&[
                &format!("{measure} {way}, {time}"),
                &format!("{measure} {way}, {time}"),
                &time,
            ])
        };
        let row = format!("ts, sensor, {measure}");
        match self.below(5) {
            0 => format!(
                "SELECT DISTINCT ON ({key}) {row} FROM {source} ORDER BY {key}, {}",
                order()
            ),
            1 => format!("SELECT {row} FROM {source} ORDER BY {} LIMIT 1", order()),
            2 => format!(
                "SELECT {row} FROM {source} QUALIFY row_number() OVER (PARTITION BY {key} ORDER BY {}) = 1",
                order()
            ),
            3 => format!(
                "SELECT {key}, first_value(ts ORDER BY {}), last_value({measure} ORDER BY {}) FROM {source} GROUP BY {key}",
                order(),
                order()
            ),
            _ => format!(
                "SELECT {key}, first_value({measure} ORDER BY {}) FILTER (WHERE {}) FROM {source} GROUP BY {key}",
                order(),
                self.test_of(&measure, is_joined)
            ),
        }
    }

    /// Aggregates that each look at a reading of their own.
    pub(super) fn about_several_readings(&self) -> String {
        let is_joined = self.below(5) == 0;
        let test = || self.test_of(&self.pick(MEASURES), is_joined);
        let functions = self.some(2, 3, |this| match this.below(9) {
            4 => format!("max(CASE WHEN {} THEN 1 ELSE {} END)", test(), this.below(2) * 2),
            0 => format!("{}({})", this.pick(&["bool_or", "bool_and"]), test()),
            1 => format!("count(DISTINCT sensor) FILTER (WHERE {})", test()),
            2 => format!(
                "count(DISTINCT date_trunc('minute', ts)) FILTER (WHERE {} AND {})",
                test(),
                test()
            ),
            3 => format!(
                "first_value(ts ORDER BY {} {}, ts)",
                this.pick(MEASURES),
                this.pick(&["ASC", "DESC"])
            ),
            _ => this.function_of(&this.pick(MEASURES), is_joined),
        });
        let columns =
            Vec::from_iter(functions.iter().zip(0..).map(|(it, at)| format!("{it} AS c{at}")));
        let key = self.pick(&["r.field", "sensor", "date_trunc('hour', ts)", "moisture", &test()]);
        let condition = self.pick(&["true", "true", "moisture > -100", &test()]);
        format!(
            "SELECT {key} AS k, {} FROM {} AND {condition} GROUP BY 1",
            columns.join(", "),
            self.source(is_joined)
        )
    }

    /// The rows in which a reading has the value that another query gives.
    pub(super) fn about_equal_values(&self) -> String {
        let (measure, key) =
            (self.pick(&["depth", "depth", "moisture", "ticks"]), self.pick(&["field", "sensor"]));
        let (source, extreme) =
            (self.source(false), format!("{}({measure})", self.pick(&["min", "max"])));
        let rows = format!("(SELECT * FROM {}) o", self.pick(&[&source, &source, "readings"]));
        let extremes = format!("(SELECT {key} AS k, {extreme} AS x FROM {source} GROUP BY 1)");
        match self.below(4) {
            0 => format!("SELECT * FROM {rows} WHERE {measure} = (SELECT {extreme} FROM {source})"),
            1 => format!("SELECT * FROM {rows} WHERE ({key}, {measure}) IN {extremes}"),
            _ => format!(
                "SELECT k, min(ts), count(*) FROM {rows} {} JOIN {extremes} m ON {key} = k AND {measure} = x GROUP BY 1",
                self.pick(&["INNER", "INNER", "INNER", "RIGHT"])
            ),
        }
    }

    /// The last rows of some series, the last valid values, or the series that have any rows.
    pub(super) fn about_last_rows(&self) -> String {
        let last = |this: &Self| {
            let measure = this.pick(MEASURES);
            let test = this.pick(&[
                "true",
                "moisture > -100",
                "moisture = -999",
                &this.test_of(&measure, false),
            ]);
            format!("{}({measure}, ts) FILTER (WHERE {test})", this.pick(&["arg_max", "last"]))
        };
        let source = self.source(false);
        match self.below(5) {
            0 => format!("SELECT DISTINCT sensor, r.field FROM {source}"),
            1 => format!(
                "SELECT sensor, {} AS a, {} AS b FROM {source} GROUP BY 1",
                last(self),
                last(self)
            ),
            2 => format!(
                "SELECT * FROM {source} AND {} ORDER BY ts {} LIMIT {}",
                self.pick(&["sensor = 's3'", "sensor = 's4'", "r.field = 1"]),
                self.pick(&["DESC", "DESC", "ASC"]),
                self.pick(&["2", "30", "500"])
            ),
            _ => self.latest(),
        }
    }

    /// Error codes, the gaps beside them, the ends of the usual values, and some in their midst.
    fn constant(&self, measure: &str) -> String {
        self.pick(match measure {
            "moisture" => {
                &["-999", "-100", "100", "0", "-0e0", "2.5", "-8", "CAST('NaN' AS DOUBLE)"]
            }
            "ticks" => &["65535", "1000", "0", "100", "110", "121", "110.5"],
            "depth" => &["85", "50", "0", "10", "11.125", "12.25"],
            _ => &["0", "1.25", "-5"],
        })
    }

    fn test_of(&self, measure: &str, is_joined: bool) -> String {
        let (one, other) = (self.constant(measure), self.constant(measure));
        let sign = self.pick(&["<", "<=", ">", ">=", "<", ">", "=", "<>", "IS DISTINCT FROM"]);
        match self.below(12) {
            0 => format!("{measure} {}BETWEEN {one} AND {other}", self.pick(&["", "NOT "])),
            1 => format!("{measure} {}IN ({one}, {other}, 7, 8)", self.pick(&["", "NOT "])),
            2 => format!(
                "({measure} {sign} {one} OR {})",
                self.pick(&["r.field = 1", "ticks > 999"])
            ),
            3 => format!("({measure} {sign} {one} OR {measure} IS NULL)"),
            4 => format!("(abs({measure}) {sign} {one})"),
            5 => format!("({one} {sign} {measure})"),
            6 => format!("({measure} {sign} {})", if is_joined { "area" } else { "r.field" }),
            _ => format!("({measure} {sign} {one})"),
        }
    }

    fn function_of(&self, measure: &str, is_joined: bool) -> String {
        let test = self.test_of(measure, is_joined);
        let value = match self.below(9) {
            0 => format!("nullif({measure}, {})", self.constant(measure)),
            1 => format!("CASE WHEN {test} THEN {measure} END"),
            2 => format!("CASE WHEN {test} THEN 1 ELSE 0 END"),
            3 => self.pick(&["abs(?)", "? * 2 + 1", "coalesce(?, 7)", "greatest(? - 3, 0)"]),
            _ => "?".into(),
        };
        let function = self.pick(&[
            "count(*)",
            "count(?)",
            "sum(?)",
            "avg(?)",
            "min(?)",
            "max(?)",
            "stddev(?)",
            "count(DISTINCT ?)",
            "count(DISTINCT sensor)",
            "median(?)",
            "percentile_disc(0.25) WITHIN GROUP (ORDER BY ?)",
            "percentile_cont(0.9) WITHIN GROUP (ORDER BY ? DESC)",
            "min(ts)",
            "max(ts)",
        ]);
        let function = function.replace('?', &value).replace('?', measure);
        match self.below(8) {
            0 => format!("{function} FILTER (WHERE {})", self.test_of(measure, is_joined)),
            _ => function,
        }
    }

    fn latest(&self) -> String {
        let source = self.source(false);
        let keys = self.pick(&[
            "sensor",
            "sensor, r.field",
            "sensor, mode",
            "sensor, date_trunc('month', ts)",
            "sensor, CAST(ts AT TIME ZONE 'Europe/London' AS DATE)",
        ]);
        let (measure, way) = (self.pick(MEASURES), self.pick(&["DESC", "DESC", "ASC"]));
        match self.below(5) {
            0 => format!(
                "SELECT {keys}, max(ts), first_value({measure} ORDER BY ts {way}) {} FROM {source} GROUP BY {keys}",
                self.pick(&["", "IGNORE NULLS"])
            ),
            1 => format!("SELECT DISTINCT ON ({keys}) r.* FROM {source} ORDER BY {keys}, ts {way}"),
            2 => format!(
                "SELECT * FROM (SELECT r.*, {}() OVER (PARTITION BY {keys} ORDER BY ts {way}) AS n FROM {source}) WHERE n {}",
                self.pick(&["row_number", "row_number", "rank", "dense_rank"]),
                self.pick(&["= 1", "<= 1", "<= 3", "= 2", "< 400"])
            ),
            3 => format!(
                "SELECT r.* FROM {source} AND sensor = 's{}' ORDER BY ts {way} LIMIT {}",
                self.below(12),
                self.pick(&["1", "1", "2"])
            ),
            _ => format!(
                "SELECT o.*, m.t FROM readings o {} JOIN (SELECT sensor, {}(ts) AS t FROM {source} GROUP BY sensor) m ON o.sensor = m.sensor AND o.ts = m.t",
                self.pick(&["INNER", "INNER", "LEFT", "RIGHT"]),
                self.pick(&["max", "max", "min"])
            ),
        }
    }
}
