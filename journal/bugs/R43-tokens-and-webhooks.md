# R43: a reader bars a write, a webhook's path shows, and tokens travel in the clear

**Status:** fixed

Independent tests of the tokens found the first two, and a review of K25 the third.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A read token asked `SELECT 1` under a writer's next id, and the write got 409 for a day. It could also cancel a running write. | All tokens shared their ids, and cancelling checked no scope. | The HTTP door gives read tokens' ids a prefix, and looks under both forms to follow or cancel. Cancelling a write needs `write`. | `a_reader_can_neither_bar_a_write_by_its_id_nor_cancel_it` |
| `GET /v1/queries` showed a running `CREATE ALERT` whole, and so did the log at `debug`. | The text was listed as it came, and the SQL parser logs what it reads. | The listing stops at `webhook`. The parser's log is off at any `RUST_LOG`. | `the_address_of_a_webhook_is_not_listed`, `the_path_of_a_webhook_is_in_no_log_however_detailed` |
| An upgraded board kept listening on `0.0.0.0` without TLS. | An upgrade keeps the settings. | `apiary-setup` moves the first release's default to loopback, and says how to open it again. | `an_upgraded_board_takes_no_token_in_the_clear_unless_it_is_told_to` |

Refusing to start without TLS was rejected: the board would leave the swarm, and a node behind a tunnel is sound. One that is started by hand on such an address still only warns.

**Cost.** A reader no longer joins a query that another kind of token began under the same id. Clients cannot reach such a board after its upgrade until it has a certificate, or `ALLOW_PLAIN_HTTP=yes`.

**Review.** An independent test found that `apiary-setup` left `APIARY_PG_LISTEN` open. It now moves both listeners, on any port and with either spelling of "all addresses".
