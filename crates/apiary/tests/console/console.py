"""The console as a person uses it. `main.rs` starts the nodes, and names them in NODES."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
import unittest
from pathlib import Path
from urllib.parse import urlparse

from playwright.sync_api import expect, sync_playwright

NODES = json.loads(os.environ["NODES"])
URL = NODES[0]["url"]
PATIENCE_MS = 90_000

# Twelve fields of one sensor each, hourly for ten days. Field 12 fell silent two days ago.
TABLE = """
CREATE TABLE readings (ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, moisture DOUBLE)
WITH (time_column = 'ts', series = 'field,sensor');
"""
ROWS = """
INSERT INTO readings
SELECT to_timestamp_seconds({now} - hours.value * 3600), fields.value,
       'probe-' || fields.value, fields.value / 100.0
FROM range({first}, {first} + 120) hours, range(1, 13) fields
WHERE fields.value < 12 OR hours.value >= 48;
"""


def apiary(*args):
    command = [os.environ["APIARY"], *args]
    done = subprocess.run(command, env={**os.environ, "APIARY_URL": URL}, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


class Console(unittest.TestCase):
    """Fails any test in which a page throws, or reaches for anything but its own node."""

    @classmethod
    def setUpClass(cls):
        now = int(time.time()) - 60
        apiary("sql", TABLE + "".join(ROWS.format(now=now, first=first) for first in (0, 120)))
        expect.set_options(timeout=PATIENCE_MS)
        playwright = sync_playwright().start()
        cls.addClassCleanup(playwright.stop)
        # A stranger has pointed this name at the node. No other name can be looked up.
        node = urlparse(URL).hostname
        nodes = ", ".join(f"EXCLUDE {urlparse(it['url']).hostname}" for it in NODES)
        names = f"--host-resolver-rules=MAP evil.example {node}, MAP * ~NOTFOUND, {nodes}"
        chromium = shutil.which(os.environ["CHROMIUM"])
        assert chromium, "Chromium is not installed"
        cls.browser = playwright.chromium.launch(executable_path=chromium, args=[names])

    def setUp(self):
        context = self.browser.new_context(timezone_id="Europe/London", has_touch=True)
        self.addCleanup(context.close)
        context.set_default_timeout(PATIENCE_MS)
        self.page = context.new_page()
        self.faults = []
        self.page.on("pageerror", self.faults.append)
        self.page.on("request", lambda it: URL in it.url or self.faults.append(it.url))
        self.page.on("console", lambda it: "Security Policy" in it.text and self.faults.append(it.text))
        self.page.goto(URL)

    def tearDown(self):
        self.assertEqual(self.faults, [])

    def click(self, name):
        self.page.get_by_role("button", name=name).or_(self.page.get_by_role("link", name=name)).click()

    def ask(self, sql):
        self.page.get_by_label("SQL").fill(sql)
        self.page.keyboard.press("Control+Enter")

    def expect_status(self, pattern):
        expect(self.page.get_by_role("status")).to_have_text(re.compile(pattern))

    def cells(self, place="#rows"):
        return [row.rstrip().split("\t") for row in self.page.locator(f"{place} tbody tr").all_inner_texts()]


class Asking(Console):
    def test_an_example_is_answered_as_a_chart_rows_and_a_file(self):
        self.click("Hourly moisture by field")
        self.expect_status(r"^2,832 rows in .* s, at readings version \d+$")
        self.assertEqual([row[1:] for row in self.cells()[:2]], [["1", "0.01"], ["2", "0.02"]])

        lines = self.page.locator(".u-legend .u-series")
        expect(lines).to_have_text(["UTC"] + [f"field {field}" for field in range(1, 13)])
        self.page.locator(".u-over").hover()
        expect(lines.nth(3)).to_have_text("field 30.03")

        with self.page.expect_download() as download:
            self.click("Download CSV")
        sql = self.page.get_by_label("SQL").input_value()
        self.assertEqual(Path(download.value.path()).read_text(), apiary("sql", "--format", "csv", sql))

    def test_every_other_example_is_answered(self):
        for title, rows, has_chart in [
            ("Daily moisture by field", r"1[123]\d rows", True),
            ("Latest readings", "12 rows", False),
            ("Gone silent", "1 row", False),
            ("Low and typical moisture", "12 rows", False),
            ("A few rows", "100 rows", None),
        ]:
            self.click(title)
            self.expect_status(f"^{rows} in")
            if has_chart is not None:
                expect(self.page.locator("#chart")).to_be_visible(visible=has_chart)

    def test_values_are_shown_exactly_and_never_as_markup(self):
        self.ask("""SELECT 9007199254740993 AS "2", '<img src=x> "a",\nb' AS "1", '' AS e, NULL AS n""")
        self.expect_status("^1 row in")
        self.assertEqual(self.page.locator("#rows th").all_inner_texts(), ["2", "1", "e", "n"])
        shown = self.page.locator("#rows td").all_text_contents()
        self.assertEqual(shown, ["9007199254740993", '<img src=x> "a",\nb', "", "null"])

    def test_a_mistake_is_explained_and_half_an_answer_is_not_shown(self):
        self.ask("SELECT depth FROM readings")
        expect(self.page.locator("#error")).to_contain_text("depth")
        self.ask("SELECT 1 / (3000000 - value) FROM range(4000000)")
        expect(self.page.locator("#error")).to_contain_text("broke off midway, so none of it is shown: Divide by zero")
        expect(self.page.locator("#rows")).to_be_hidden()

    def test_explain_says_what_a_question_reads_and_why(self):
        self.page.locator("#sql").fill("SELECT moisture - lag(moisture) OVER (ORDER BY ts) FROM readings")
        self.page.locator("#explain").click()
        expect(self.page.locator("#plan")).to_contain_text("It reads")
        expect(self.page.locator("#plan")).to_contain_text("a window function looks at each row")

    def test_a_change_whose_answer_is_lost_is_made_once(self):
        self.ask("CREATE TABLE notes (n INT)")
        self.expect_status("^Done in")
        self.page.route("**/v1/sql", lambda route: (route.fetch(), route.abort()), times=1)
        self.ask("INSERT INTO notes VALUES (1)")
        self.expect_status("^Trying again")
        self.expect_status("^1 row written in")
        self.assertEqual(apiary("sql", "--format", "csv", "SELECT n FROM notes"), "n\n1\n")

    def test_a_double_click_on_run_makes_a_change_once(self):
        apiary("sql", "CREATE TABLE clicks (n INT)")
        self.page.get_by_label("SQL").fill("INSERT INTO clicks VALUES (1)")
        self.page.locator("#run").hover()
        for count in (1, 2):
            self.page.mouse.down(click_count=count)
            self.page.mouse.up(click_count=count)
            self.expect_status("^1 row written in")
        self.page.wait_for_timeout(1000)
        self.assertEqual(apiary("sql", "--format", "csv", "SELECT n FROM clicks"), "n\n1\n")

    def test_only_times_in_utc_are_labelled_so(self):
        self.ask("""SELECT ts AT TIME ZONE 'Europe/Madrid' AS madrid, ts, 0.5 AS v FROM (
                    SELECT TIMESTAMPTZ '2026-07-01 12:00Z' + value * INTERVAL '1 hour' AS ts FROM range(4)) t
                    ORDER BY ts""")
        self.expect_status("^4 rows in")
        self.assertEqual(self.cells()[0], ["2026-07-01 14:00:00", "2026-07-01 12:00:00 UTC", "0.5"])
        expect(self.page.locator("#rows .bar")).not_to_contain_text("UTC")
        expect(self.page.locator(".u-legend .u-series")).to_have_text(["madrid", "v"])

    def test_a_query_on_one_node_shows_its_time_and_progress(self):
        self.ask("""SELECT count(*) FROM readings a, readings b, readings c, readings d
                    WHERE a.moisture * b.moisture < c.moisture + d.moisture""")
        so_far = self.page.locator("#so-far")
        expect(so_far).to_have_text(re.compile(r"^for ([2-9]|\d\d+) s, \d+% done, [\d.]+ \w*B read$"))
        self.click("Cancel")
        self.expect_status("^Cancelled")
        expect(so_far).to_have_text("")

    def test_a_cancel_that_never_arrives_is_not_called_one(self):
        held = []
        self.page.route("**/v1/sql", lambda route: held.append(route), times=1)
        self.page.route("**/v1/queries/*", lambda route: route.abort())
        self.ask("SELECT 1")
        self.click("Cancel")
        expect(self.page.locator("#error")).to_contain_text("Not cancelled")
        held[0].continue_()
        self.expect_status("^1 row in")

    def test_a_table_has_columns_and_a_history(self):
        self.click("Tables")
        # Until the page has changed, an example's button has this name too.
        self.page.locator("#table-names").get_by_role("link", name="readings").click()
        expect(self.page.locator("#table .figures")).to_contain_text("2,832rows")
        expect(self.page.locator("#table")).to_contain_text("create")
        self.assertIn(["sensor", "text", "says which sensor"], self.cells("#table"))
        self.assertIn(["write", "1392"], [[row[2], row[3]] for row in self.cells("#table") if len(row) > 3])


class Returning(Console):
    def test_questions_outlast_the_tab_and_an_example_destroys_no_typing(self):
        self.ask("SELECT 41 + 1")
        self.expect_status("^1 row in")
        self.page.get_by_label("SQL").fill("SELECT half typed")
        self.click("A few rows")
        self.expect_status("^100 rows in")
        self.page = self.page.context.new_page()
        self.page.goto(URL)
        expect(self.page.get_by_label("SQL")).to_have_value(re.compile("LIMIT 100"))
        for sql in ("SELECT half typed", "SELECT 41 + 1"):
            self.click(sql)
            expect(self.page.get_by_label("SQL")).to_have_value(sql)

    def test_a_link_shows_its_question_and_does_not_run_it(self):
        sql = "DROP TABLE readings /* 50% & #1 + ü */"
        self.page.get_by_label("SQL").fill(sql)
        link = self.page.locator("#link").evaluate("link => link.href")
        friend = self.browser.new_page()
        self.addCleanup(friend.close)
        friend.on("request", lambda it: it.method == "GET" or self.faults.append(it.url))
        friend.goto(link)
        expect(friend.get_by_label("SQL")).to_have_value(sql)
        expect(friend.locator("#examples")).to_contain_text("A few rows")

    def test_running_queries_are_listed_after_a_reload_and_can_be_stopped(self):
        endless = "SELECT sum(value % 7) FROM generate_series(1, 1000000000000000)"
        self.ask(endless)
        other = subprocess.Popen([os.environ["APIARY"], "sql", "--url", URL, endless], stderr=subprocess.PIPE, text=True)
        self.addCleanup(other.kill)
        while len(self.page.request.get(f"{URL}/v1/queries").json()["queries"]) < 2:
            self.page.wait_for_timeout(100)
        while len(self.page.request.get(f"{URL}/v1/running").json()["queries"]) < 2:
            self.page.wait_for_timeout(100)
        first, self.page = self.page, self.page.context.new_page()
        self.page.goto(URL)
        stops = self.page.get_by_role("button", name="Stop")
        expect(stops).to_have_count(2)
        expect(self.page.locator("#running")).not_to_contain_text(re.compile("for [012] s"))
        for left in (1, 0):
            stops.first.click()
            expect(stops).to_have_count(left)
        expect(first.get_by_role("status")).to_have_text("Cancelled.")
        self.assertIn("cancelled", other.communicate()[1])

    def test_a_file_is_added_whole_and_once_and_a_write_says_what_it_changed(self):
        apiary("sql", "CREATE TABLE gauges (n INT)")
        self.page.goto(f"{URL}/#tables/gauges")
        for text, outcome in [
            (b"n\n1\nwet\n", "Nothing was added: line 3"),
            (b"n\n1\n2\n", "Added 2 rows from rain.csv"),
            (b"n\n1\n2\n", "has had rain.csv before"),
        ]:
            self.page.get_by_label("CSV file").set_input_files({"name": "rain.csv", "mimeType": "text/csv", "buffer": text})
            expect(self.page.locator("#table > p" if outcome.startswith("Added") else "#upload")).to_contain_text(outcome)
        self.click("Add its rows again")
        expect(self.page.locator("#table .figures")).to_contain_text("4rows")
        self.page.locator("nav").get_by_text("Ask").click()
        self.ask("-- The first of each.\nDELETE FROM gauges WHERE n = 1")
        self.expect_status("^2 rows deleted in")

    def test_a_frozen_node_leaves_its_page_marked_as_stale(self):
        self.click("Swarm")
        expect(self.page.locator("#totals")).to_contain_text("3nodes alive")
        held = []
        self.page.route("**/v1/access", lambda route: held.append(route), times=1)
        expect(self.page.locator("#trouble")).to_contain_text("This node is not answering. This page is as of")
        held[0].continue_()
        expect(self.page.locator("#trouble")).to_be_hidden()

    def test_every_line_is_drawn_every_row_can_be_reached_and_a_finger_reads_the_chart(self):
        self.click("Hourly moisture by field")
        self.expect_status("^2,832 rows")
        expect(self.page.locator(".u-legend .u-series:not(.u-off)")).to_have_count(13)
        self.page.locator(".u-over").evaluate("""chart => {
            const { x, y } = chart.getBoundingClientRect();
            const finger = new Touch({ identifier: 1, target: chart, clientX: x + 99, clientY: y + 50 });
            chart.dispatchEvent(new TouchEvent("touchmove", { targetTouches: [finger] }));
        }""")
        expect(self.page.locator(".u-legend .u-series").nth(11)).to_have_text("field 110.11")
        rows = self.page.locator("#rows tbody tr")
        while (shown := rows.count()) < 2832:
            rows.last.scroll_into_view_if_needed()
            expect(rows).not_to_have_count(shown)

    def test_the_first_rows_of_a_long_answer_are_shown_while_it_arrives(self):
        self.ask("SELECT value FROM generate_series(1, 1000000000000000) WHERE value % 1000 = 7")
        self.expect_status("^Receiving")
        expect(self.page.locator("#rows td").first).to_have_text(re.compile("7$"))
        self.page.locator("#cancel").click()
        self.expect_status("^Cancelled")
        expect(self.page.locator("#rows")).to_be_hidden()


class Watching(Console):
    def test_a_querys_tasks_are_shown_as_it_runs_and_it_can_be_cancelled(self):
        with self.page.expect_request("**/v1/sql") as sent:
            self.ask("""SELECT count(*) FROM readings a, readings b, readings c, readings d
                        WHERE a.moisture * b.moisture < c.moisture + d.moisture""")
        expect(self.page.locator("#progress .cell.running").first).to_have_attribute("title", re.compile("running"))
        with self.page.expect_response(lambda it: it.request.method == "DELETE"):
            self.click("Cancel")
        self.expect_status("^Cancelled")
        query_id = sent.value.post_data_json["query_id"]
        elsewhere = self.page.request.get(f"{NODES[1]['url']}/v1/queries/{query_id}")
        self.assertEqual(elsewhere.json()["state"], "cancelled")

    def test_a_forwarders_backlog_is_shown(self) -> None:
        backlog = {"bytes": 5_000_000, "age_seconds": 21_600, "set_aside": 2, "set_aside_bytes": 0, "limit_bytes": 10**7}
        self.page.request.post(f"{NODES[1]['url']}/v1/forwarders", data={"name": "<b>pump</b>", "backlog": backlog})
        self.click("Swarm")
        expect(self.page.locator("#forwarders tbody tr")).to_have_text(re.compile("^<b>pump</b>.* UTC5 MB6 hours250%$"))

    def test_the_swarm_is_shown_by_site_with_its_bill_and_its_losses(self):
        self.click("Swarm")
        sites = self.page.locator("#sites .card")
        expect(sites).to_have_text([f"shed-{site}1 alive" for site in range(3)])
        expect(self.page.locator("#bill tbody tr").first).to_contain_text(re.compile(r"the whole swarm\$\d"))
        os.kill(NODES[2]["pid"], signal.SIGKILL)
        expect(sites.last).to_have_text("shed-21 lost")
        expect(self.page.locator("#boards tbody tr").first).to_contain_text(f"{socket.gethostname()}shed-2lost20")


class Access(Console):
    """In this order, since the second shuts the bucket for good."""

    def test_1_another_sites_page_cannot_drive_an_open_node(self):
        evil = self.page.context.new_page()
        evil.goto(URL.replace(urlparse(URL).hostname, "evil.example") + "/healthz")
        drop = """url => fetch(url, {method: 'POST', mode: 'no-cors', body: '{"sql": "DROP TABLE readings"}'})"""
        evil.evaluate(drop, f"{URL}/v1/sql")
        evil.evaluate(drop, "/v1/sql")
        self.assertEqual(evil.evaluate("fetch('/v1/tables').then(it => it.status)"), 403)
        self.assertIn("readings", apiary("sql", "SHOW TABLES"))

    def test_2_a_token_is_asked_for_kept_and_lost(self):
        token = apiary("token", "create", "anna").strip()
        while self.page.request.get(f"{URL}/v1/access").ok:
            self.page.wait_for_timeout(100)
        self.page.reload()
        dialog = self.page.get_by_role("dialog")
        dialog.get_by_label("Your token").fill("apiary_wrong")
        self.click("Sign in")
        expect(dialog).to_contain_text("the token is wrong")
        dialog.get_by_label("Your token").fill(token)
        self.click("Sign in")
        expect(dialog).to_be_hidden()

        self.page.reload()
        self.click("Gone silent")
        self.expect_status("^1 row in")
        self.ask("DROP TABLE readings")
        expect(self.page.locator("#error")).to_contain_text("admin scope")
        self.click("Swarm")
        apiary("token", "revoke", "anna")
        expect(dialog).to_contain_text("revoked")
