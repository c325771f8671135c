//! Conversations in the Postgres protocol, with one message damaged.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Attack, Victim, mutate};
use crate::dice::Dice;

const STATEMENTS: &[&str] = &[
    "SELECT n, $1 FROM t WHERE n > 0",
    "SELECT count(*) FROM t WHERE n = ANY($1)",
    "SELECT $1::timestamptz + INTERVAL '1 day', 1.5::numeric(9, 2), '\\x00ff'::bytea, [1, 2]",
    "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t; FETCH FORWARD 2 FROM c; CLOSE c; COMMIT",
    "SET statement_timeout = '5000ms'; SHOW TimeZone",
    "SELECT c.relname FROM pg_catalog.pg_class c WHERE c.oid = 't'::regclass LIMIT 1",
];
const WORDS: &[&str] = &["$0", "$2", "$65536", "ALL", "BACKWARD", "SAVEPOINT", "DEALLOCATE", ";"];
/// The id of a type, and a value of it in binary and as text.
const PARAMETERS: &[(u32, &[u8], &str)] = &[
    (0, b"a", "it's"),
    (16, &[1], "t"),
    (23, &[0, 0, 0, 7], "7"),
    (701, &[0x3f, 0xf8, 0, 0, 0, 0, 0, 0], "1.5"),
    (1082, &[0, 0, 0x25, 0], "2026-07-01"),
    (1184, &[0, 2, 0xf0, 0, 0, 0, 0, 0], "2026-07-01 12:00:00+01"),
    (1186, &[0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 1, 0, 0, 0, 1], "1 day 02:00:00"),
    (1700, &[0, 2, 0, 0, 0, 0, 0, 2, 0, 1, 0x13, 0x88], "1.50"),
    (
        1007,
        &[0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 23, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 4, 0, 0, 0, 7],
        "{7}",
    ),
];

/// How long whole messages may go unanswered. After one whose length is damaged, none may be whole.
const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_IF_TORN: Duration = Duration::from_millis(100);

pub(super) struct Postgres {
    /// How many the log has told of so far. No answer tells of one: the connection just closes.
    panics: usize,
}

pub(super) struct Conversation {
    bytes: Vec<u8>,
    may_be_torn: bool,
}

impl Postgres {
    pub(super) async fn on(victim: &Victim) -> Result<Postgres> {
        victim.client.sql_patiently("CREATE TABLE t (n INT)").await?;
        victim.client.sql_patiently("INSERT INTO t VALUES (1), (7), (NULL)").await?;
        Ok(Postgres { panics: 0 })
    }
}

impl Attack for Postgres {
    type Case = Conversation;

    fn make(&self, dice: &Dice) -> Conversation {
        let (mut sql, (oid, binary, text)) =
            (dice.pick(STATEMENTS).to_owned(), dice.pick(PARAMETERS));
        let is_binary = dice.one_in(2);
        let mut value = if is_binary { binary } else { text.as_bytes() }.to_vec();
        let damaged = dice.roll(0..=7);
        match damaged {
            0 | 1 => sql = mutate::words(dice, &sql, WORDS),
            2..=4 if is_binary => value = mutate::bytes(dice, value),
            2..=4 => value = mutate::words(dice, text, &[]).into(),
            _ => {}
        }
        let (format, length) = ([0, 1, 0, u8::from(is_binary)], (value.len() as u32).to_be_bytes());
        let mut messages: Vec<(&[u8], Vec<u8>)> =
            vec![(b"", b"\0\x03\0\0user\0me\0database\0apiary\0options\0-c jit=1\0\0".into())];
        if sql.contains('$') {
            messages.extend([
                (&b"P"[..], [b"s\0", sql.as_bytes(), b"\0\0\x01", &oid.to_be_bytes()].concat()),
                (b"D", b"Ss\0".into()),
                (b"B", [&b"p\0s\0"[..], &format, b"\0\x01", &length, &value, &format].concat()),
                (b"E", b"p\0\0\0\0\x01".into()),
                (b"C", b"Pp\0".into()),
                (b"S", Vec::new()),
            ]);
        } else {
            messages.push((b"Q", [sql.as_bytes(), b"\0"].concat()));
        }
        if let 5 | 6 = damaged {
            let at = dice.up_to(messages.len() - 1);
            messages[at].1 = mutate::bytes(dice, messages[at].1.clone());
        }
        messages.push((b"X", Vec::new()));
        let framed = messages.iter().flat_map(|(tag, body)| {
            [tag, &(body.len() as u32 + 4).to_be_bytes()[..], body].concat()
        });
        // A body that is too short is read on into the next message.
        let may_be_torn = damaged >= 5;
        let bytes = framed.collect();
        Conversation {
            bytes: if damaged == 7 { mutate::bytes(dice, bytes) } else { bytes },
            may_be_torn,
        }
    }

    async fn send(&mut self, case: &Conversation, victim: &Victim) -> Result<bool> {
        let address = victim.node.postgres_address().expect("it was started so");
        let mut socket = TcpStream::connect(address).await?;
        let mut reply = Vec::new();
        let exchange = async {
            socket.write_all(&case.bytes).await.ok();
            socket.read_to_end(&mut reply).await.ok();
        };
        let patience = if case.may_be_torn { PATIENCE_IF_TORN } else { PATIENCE };
        let has_ended = tokio::time::timeout(patience, exchange).await.is_ok();
        ensure!(has_ended || case.may_be_torn, "no answer came");
        // The node expects those of the library that takes a short message apart, and answers them.
        let is_unexpected = |line: &&str| line.contains("panicked at") && !line.contains("/bytes-");
        let panics = victim.node.log_tail(usize::MAX).lines().filter(is_unexpected).count();
        ensure!(std::mem::replace(&mut self.panics, panics) == panics, victim.node.log_tail(4));
        let reply = String::from_utf8_lossy(&reply);
        ensure!(!reply.contains("CXX000"), "an internal error: {reply}");
        Ok(reply.contains("SELECT ") && !reply.contains("SERROR"))
    }
}

impl std::fmt::Debug for Conversation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}", self.bytes.escape_ascii())
    }
}
