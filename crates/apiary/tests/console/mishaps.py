"""The console with replies that are slow, lost or failed, and a user who does not wait for them."""

import tempfile

import console
from console import NODES, URL, apiary
from playwright.sync_api import expect

FILE = {"name": "rain.csv", "mimeType": "text/csv", "buffer": b"n\n1\n2\n"}
ROWS = "**/v1/tables/*/rows*"


def rows_of(table):
    return int(apiary("sql", "--format", "csv", f"SELECT count(*) FROM {table}").split()[-1])


def applied_but_answered(status):
    return lambda route: (route.fetch(), route.fulfill(status=status, body="oops"))


class Mishaps(console.Console):
    def open_table(self, table):
        self.page.goto(f"{URL}/#tables/{table}")
        expect(self.page.locator("#upload h2")).to_have_text(f"Add rows to {table}")

    def upload(self, **changes):
        self.page.get_by_label("CSV file").set_input_files(FILE | changes)

    def held(self, pattern, action):
        """The first such request that `action` causes, which has not left the browser."""
        routes = []
        self.page.route(pattern, lambda route: routes.append(route), times=1)
        with self.page.expect_request(pattern):
            action()
        while not routes:
            self.page.wait_for_timeout(20)
        return routes[0]

    def test_a_change_keeps_its_id_through_a_failure_and_a_reload(self):
        apiary("sql", "CREATE TABLE failed (n INT)")
        self.page.route("**/v1/sql", applied_but_answered(500), times=1)
        self.ask("INSERT INTO failed VALUES (1)")
        expect(self.page.locator("#error")).to_contain_text("may or may not have been applied")
        self.page.reload()
        self.ask("INSERT INTO failed VALUES (1)\n")
        self.expect_status("^1 row written in .* applied only once")
        self.assertEqual(rows_of("failed"), 1)
        self.page.reload()
        self.ask("INSERT INTO failed VALUES (1)")
        self.expect_status("^1 row written in")
        self.assertEqual(rows_of("failed"), 2)

    def test_a_change_keeps_its_id_if_its_tab_never_hears_of_it(self):
        apiary("sql", "CREATE TABLE unheard (n INT)")
        self.held("**/v1/sql", lambda: self.ask("INSERT INTO unheard VALUES (1)")).fetch()
        self.page = self.page.context.new_page()
        self.page.goto(URL)
        self.ask("INSERT INTO unheard VALUES (1)")
        self.expect_status("^1 row written in")
        self.assertEqual(rows_of("unheard"), 1)

    def test_a_change_keeps_its_id_at_another_node(self):
        apiary("sql", "CREATE TABLE moved (n INT)")
        first, insert = self.page, "INSERT INTO moved VALUES (1)"
        request = self.held("**/v1/sql", lambda: self.ask(insert))
        request.fetch()
        first.route("**/v1/**", lambda route: route.abort())
        request.abort()
        self.expect_status("any other will do")
        self.page = first.context.new_page()
        first.close()
        for node, news, rows in [(1, "applied only once", 1), (2, "s, at|s$", 2), (0, "s, at|s$", 3)]:
            self.page.goto(NODES[node]["url"])
            with self.page.expect_response(lambda it: it.request.method == "DELETE"):
                self.ask(insert)
            self.expect_status(f"^1 row written in .*({news})")
            self.assertEqual(rows_of("moved"), rows)

    def test_a_change_that_was_shown_is_new_though_the_swarm_has_not_heard_so(self):
        apiary("sql", "CREATE TABLE repeated (n INT)")
        self.page.route("**/v1/unsettled/**", lambda it: it.abort() if it.request.method == "DELETE" else it.continue_())
        with self.page.expect_event("requestfailed"):
            self.ask("INSERT INTO repeated VALUES (1)")
        self.expect_status("^1 row written in")
        self.page.unroute("**/v1/unsettled/**")
        self.page.reload()
        self.ask("INSERT INTO repeated VALUES (1)")
        self.expect_status("^1 row written in")
        self.assertEqual(rows_of("repeated"), 2)

    def test_no_file_goes_into_a_table_that_has_just_been_left(self):
        apiary("sql", "CREATE TABLE east (n INT); CREATE TABLE west (n INT)")
        self.open_table("east")
        with self.page.expect_file_chooser() as early:
            self.page.get_by_label("CSV file").click()
        request = self.held("**/v1/access", self.page.get_by_role("link", name="west").click)
        expect(self.page.get_by_label("CSV file")).to_have_count(0)
        early.value.set_files(FILE)
        request.continue_()
        expect(self.page.locator("#table > p")).to_contain_text("east: rain.csv was not added")
        self.upload()
        expect(self.page.locator("#upload")).to_contain_text("Added 2 rows")
        self.assertEqual((rows_of("east"), rows_of("west")), (0, 2))

    def test_a_gateways_failure_is_tried_again(self):
        apiary("sql", "CREATE TABLE gated (n INT)")
        self.page.route("**/v1/sql", applied_but_answered(502), times=1)
        self.ask("INSERT INTO gated VALUES (7)")
        self.expect_status("^1 row written in")
        self.open_table("gated")
        self.page.route(ROWS, applied_but_answered(504), times=1)
        self.upload()
        expect(self.page.locator("#upload")).to_contain_text("Added 2 rows")
        self.assertEqual(rows_of("gated"), 3)

    def test_an_example_leaves_a_running_change_alone(self):
        apiary("sql", "CREATE TABLE slow (n INT)")
        request = self.held("**/v1/sql", lambda: self.ask("INSERT INTO slow VALUES (1)"))
        self.click("A few rows")
        expect(self.page.locator("#error")).to_contain_text("still running")
        request.continue_()
        self.expect_status("^1 row written in")
        expect(self.page.get_by_label("SQL")).to_have_value("INSERT INTO slow VALUES (1)")

    def test_a_past_question_is_not_shown_with_anothers_rows(self):
        for rows in (2, 3):
            self.ask(f"SELECT * FROM range({rows})")
            self.expect_status(f"^{rows} rows in")
        self.click("SELECT * FROM range(2)")
        self.expect_status("^$")
        for part in ("#rows", "#download"):
            expect(self.page.locator(part)).to_be_hidden()

    def test_an_upload_that_ends_late_leaves_the_chosen_table_chosen(self):
        apiary("sql", "CREATE TABLE north (n INT); CREATE TABLE south (n INT)")
        for text, news in [(b"n\nwet\n", "Nothing was added"), (b"n\n7\n", "Added 1 row")]:
            self.open_table("north")
            request = self.held(ROWS, lambda text=text: self.upload(buffer=text))
            self.open_table("south")
            request.continue_()
            expect(self.page.locator("#table > p")).to_contain_text(f"north: {news}")
        self.upload()
        expect(self.page.locator("#upload")).to_contain_text("Added 2 rows")
        self.assertEqual((rows_of("north"), rows_of("south")), (1, 2))

    def test_a_file_that_the_command_has_loaded_is_not_added_again(self):
        with tempfile.NamedTemporaryFile(suffix=".csv", buffering=0) as file:
            file.write(FILE["buffer"])
            apiary("load", file.name, "--table", "loaded", "--create")
        self.open_table("loaded")
        self.upload()
        expect(self.page.locator("#upload")).to_contain_text("has had rain.csv before")
        self.assertEqual(rows_of("loaded"), 2)

    def test_a_file_is_followed_as_it_grows_and_its_table_changes(self):
        apiary("sql", "CREATE TABLE grown (n INT)")
        self.open_table("grown")
        for statement, text, news, rows in [
            ("SELECT 1", b"Rain\n\nn\n1\n2\n", "Added 2 rows from rain.csv. Passed over 2 lines", 2),
            ("CREATE OR REPLACE TABLE grown AS SELECT * FROM grown", b"n\r\n1\r\n2\r\n", "has had rain.csv before", 2),
            ("SELECT 1", b"n\n1\n2\n3\n", "Added 1 row", 3),
            ("SELECT 1", b"n\n1\n5\n3\n", "Nothing was added: it begins like", 3),
            ("TRUNCATE grown", b"n\n1\n2\n3\n", "Added 3 rows", 3),
        ]:
            apiary("sql", statement)
            self.upload(buffer=text)
            expect(self.page.locator("#upload")).to_contain_text(news)
            self.assertEqual(rows_of("grown"), rows)

    def test_an_answer_that_a_proxy_has_cut_is_not_shown(self):
        self.page.route("**/v1/sql", lambda route: route.fulfill(body="value\n0\n1", content_type="text/csv"), times=1)
        self.ask("SELECT * FROM range(3)")
        expect(self.page.locator("#error")).to_contain_text("broke off")

    def test_the_days_of_a_table_of_dates_do_not_move(self):
        table = {"name": "days", "time_column": "d", "series": []}
        table["columns"] = [{"name": "d", "type": "Date32"}, {"name": "mm", "type": "Float64"}]
        examples = self.page.evaluate("async (table) => (await import('/console/examples.js')).examples(table)", table)
        self.assertIn("SELECT d AS day", examples[1]["sql"])

    def test_a_missing_table_takes_no_file(self):
        self.page.goto(f"{URL}/#tables/missing")
        expect(self.page.locator("#table")).to_have_text("There is no table called missing.")

    def test_an_upload_in_doubt_is_called_neither_added_nor_refused(self):
        apiary("sql", "CREATE TABLE doubted (n INT)")
        self.open_table("doubted")
        self.page.route(ROWS, applied_but_answered(500), times=1)
        self.upload()
        expect(self.page.locator("#upload")).to_contain_text("may or may not have been added")
        self.click("Make sure that it is added once")
        expect(self.page.locator("#upload")).to_contain_text("has had rain.csv before")
        self.assertEqual(rows_of("doubted"), 2)

    def test_a_line_breaks_at_days_without_readings(self):
        self.page.evaluate("""() => {
            window.uPlot = new Proxy(uPlot, { construct: (f, all) => (window.plot = f(...all)) });
        }""")
        self.ask("""SELECT DATE '2026-07-01' + value * INTERVAL '1 day' AS day, value + 0.5 AS mm
                    FROM range(9) WHERE value NOT IN (2, 4, 5, 6)""")
        self.expect_status("^5 rows in")
        drawn = self.page.evaluate("plot.data[1]")
        self.assertEqual(drawn, [0.5, 1.5, None, 3.5, None, 7.5, 8.5])
        self.assertEqual(self.page.evaluate("plot.series[1].points.filter(plot, 1, false)"), [3])
