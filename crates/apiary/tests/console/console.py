"""The console as a person uses it. `main.rs` starts the nodes, and names them in NODES."""

import json
import os
import re
import shutil
import signal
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
        names = f"--host-resolver-rules=MAP evil.example {node}, MAP * ~NOTFOUND, EXCLUDE {node}"
        chromium = shutil.which(os.environ["CHROMIUM"])
        assert chromium, "Chromium is not installed"
        cls.browser = playwright.chromium.launch(executable_path=chromium, args=[names])

    def setUp(self):
        context = self.browser.new_context(timezone_id="Europe/London")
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
        expect(self.page.locator("#error")).to_contain_text("broke off midway")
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
        self.expect_status("^1 row in")
        self.assertEqual(apiary("sql", "--format", "csv", "SELECT n FROM notes"), "n\n1\n")

    def test_a_double_click_on_run_makes_a_change_once(self):
        apiary("sql", "CREATE TABLE clicks (n INT)")
        self.page.get_by_label("SQL").fill("INSERT INTO clicks VALUES (1)")
        self.page.locator("#run").hover()
        for count in (1, 2):
            self.page.mouse.down(click_count=count)
            self.page.mouse.up(click_count=count)
            self.expect_status("^1 row in")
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

    def test_the_swarm_is_shown_by_site_with_its_bill_and_its_losses(self):
        self.click("Swarm")
        sites = self.page.locator("#sites .card")
        expect(sites).to_have_text([f"shed-{site}1 alive" for site in range(3)])
        expect(self.page.locator("#bill tbody tr").first).to_contain_text(re.compile(r"the whole swarm\$\d"))
        os.kill(NODES[2]["pid"], signal.SIGKILL)
        expect(sites.last).to_have_text("shed-21 lost")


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
