"""Drives the status page of a four-validator devnet in Chromium.

The binary is $SILVERBROOK, or target/release/silverbrook. With $SCREENSHOT_DIRECTORY set, each
test saves a screenshot there. $BASE_PORT is the first of the devnet's eight ports.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

BINARY = Path(os.environ.get("SILVERBROOK", "target/release/silverbrook")).resolve()
BASE_PORT = os.environ.get("BASE_PORT", "7480")
# The validator and the browser treat this name for loopback as another host.
OTHER_HOST = "ledger.test"
CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    f"--host-resolver-rules=MAP {OTHER_HOST} 127.0.0.1",
]
PHONE_VIEWPORT = {"width": 360, "height": 740}
LONG_NAME = "<b>Stadtwerke</b> " + "Elektrizitätsversorgungsgenossenschaft" * 2

expect.set_options(timeout=120_000)


class StatusPageTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.directory = cls.enterClassContext(tempfile.TemporaryDirectory())
        arguments = f"--validators 4 --accounts 100 --base-port {BASE_PORT}".split()
        devnet = cls.start_process(
            [BINARY, "devnet", "--dir", cls.directory, *arguments]
        )
        if devnet.stdout.readline() != b"ready\n":
            raise RuntimeError("the devnet did not start")
        manifest = json.loads(Path(cls.directory, "cluster.json").read_text())
        cls.validators = manifest["validators"]
        playwright = cls.enterClassContext(sync_playwright())
        cls.browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=CHROMIUM_ARGUMENTS
        )

    @classmethod
    def start_process(cls, command):
        environment = os.environ | {"RUST_LOG": "error"}
        process = cls.enterClassContext(
            subprocess.Popen(command, stdout=subprocess.PIPE, env=environment)
        )
        cls.addClassCleanup(process.terminate)
        return process

    def setUp(self):
        self.page = self.browser.new_page(ignore_https_errors=True)
        self.script_errors = []
        self.page.on("pageerror", lambda error: self.script_errors.append(error))
        self.page.goto(self.validators[0]["api_url"])
        self.expect_text("#validator-summary", "4 of 4 can vote")

    def tearDown(self):
        self.save_screenshot("end")
        self.page.unroute_all(behavior="ignoreErrors")
        self.page.close()
        self.assertEqual(self.script_errors, [])

    def save_screenshot(self, step):
        if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
            path = Path(directory, f"{self.id().split('.')[-1]}-{step}.png")
            self.page.screenshot(path=path, full_page=True, caret="initial")

    def expect_text(self, selector, expected):
        expect(self.page.locator(selector)).to_contain_text(expected)

    def run_command(self, *arguments):
        """Returns the last line of the output of a command on the devnet."""
        command = [BINARY, *arguments, "--cluster", self.directory]
        result = subprocess.run(command, check=True, capture_output=True, text=True)
        return result.stdout.splitlines()[-1]

    def kill_validator(self, index):
        os.kill(self.validators[index]["pid"], signal.SIGKILL)

    def restart_validator(self, index):
        validator = self.validators[index]
        validator["pid"] = self.start_process(validator["command"]).pid

    def look_up_account(self, text):
        self.page.fill("#account-id", text)
        self.page.click("#account-form button")

    def test_banner_names_the_members_whose_validators_are_down(self):
        for index in (2, 3):
            self.kill_validator(index)
            self.addCleanup(self.restart_validator, index)
        self.expect_text("#headline", "The ledger cannot save transfers")
        self.expect_text("#banner", "Contact member-2 (validator 2): missing; member-3")

    def test_charts_survive_a_reload_and_show_a_restart_as_a_gap(self):
        self.run_command("bench", "--rate", "50", "--duration", "4")
        self.expect_text("#latency-legend", re.compile(r"Request p99: \d"))
        self.page.reload()
        self.expect_text("#validator-summary", "can vote")
        line = self.page.locator("#throughput-chart path")
        self.assertGreaterEqual(line.get_attribute("d").count("h0"), 3)

        self.kill_validator(0)
        self.expect_text("#banner", re.compile(r"last answer came ([5-9]|\d\d) s ago"))
        self.expect_text("#throughput-legend", "Finalized: –")
        self.save_screenshot("killed")
        self.restart_validator(0)
        self.expect_text("#throughput-legend", re.compile(r"Finalized: \d"))
        self.assertEqual(self.page.inner_text("#throughput-legend"), "Finalized: 0")
        self.assertGreaterEqual(line.get_attribute("d").count("M"), 2)

    def test_invalid_account_id_gets_the_valid_range(self):
        for text in ("12o", "4294967296", "100", "-1"):
            self.look_up_account("5 ")
            self.expect_text("#account-result", "Account 5 of member-1")
            self.look_up_account(text)
            self.expect_text("#account-result", "whole numbers from 0 to 99")
            self.assertNotIn("credits", self.page.inner_text("#account-result"))

    def test_late_answer_for_an_earlier_account_is_ignored(self):
        delayed_routes = []
        self.page.route(
            "**/v1/accounts/11?*", lambda route: delayed_routes.append(route)
        )
        self.look_up_account("11")
        self.look_up_account("12")
        self.expect_text("#account-result", "Account 12 of")
        with self.page.expect_request_finished(lambda request: "/11?" in request.url):
            delayed_routes[0].continue_()
        self.page.wait_for_event("requestfinished")
        self.assertIn("Account 12 of", self.page.inner_text("#account-result"))

    def test_access_token_is_requested_and_a_balance_keeps_every_digit(self):
        def answer_lookup(route):
            if route.request.headers.get("authorization") == "Bearer secret":
                route.fulfill(
                    json={"balance": "9007199254740993", "owner": 1, "height": 7}
                )
            else:
                route.fulfill(status=401, json={"code": "unauthorized"})

        self.page.route("**/v1/accounts/*", answer_lookup)
        self.look_up_account("1")
        self.page.fill("#access-token", "secret")
        self.look_up_account("1")
        self.expect_text("#account-result", "9,007,199,254,740,993 credits")

    def test_downloaded_statements_have_every_transfer(self):
        schedule = Path(self.directory, "schedule.csv")
        schedule.write_text("offset_ms,from,to,amount\n" + "0,7,8,1\n" * 1200)
        self.run_command("bench", "--transfers", schedule)
        expected = json.loads(
            self.run_command("statement", "--account", "7", "--validator", "0")
        )["entries"]
        self.assertGreaterEqual(expected, 1200)
        self.look_up_account("7")
        texts = []
        for label in ("Statement", "For a spreadsheet"):
            with self.page.expect_download() as download:
                self.page.get_by_role("link", name=label).click()
            texts.append(download.value.path().read_text())
        self.assertEqual(len(json.loads(texts[0])["entries"]), expected)
        self.assertEqual(len(texts[1].splitlines()), 1 + expected)

    def test_spreadsheet_starts_at_the_first_kept_height_after_pruning(self):
        def answer_statement(route):
            if "from_height=1" in route.request.url:
                route.continue_()
            else:
                problem = {"code": "history_pruned", "first_height": 1}
                route.fulfill(status=410, json=problem)

        self.page.route(re.compile("format=spreadsheet"), answer_statement)
        self.look_up_account("7")
        with self.page.expect_download() as download:
            self.page.get_by_role("link", name="For a spreadsheet").click()
        self.assertIn("date,time,", download.value.path().read_text())

    def test_other_host_is_led_to_https_and_told_why_its_token_is_refused(self):
        self.page.goto(self.validators[1]["api_url"].replace("127.0.0.1", OTHER_HOST))
        self.expect_text("#validator-summary", "4 of 4 can vote")
        self.look_up_account("1")
        self.page.get_by_role("link", name="Open this page over HTTPS").click()
        self.expect_text("#account-result", "silverbrook access token --validator 1")
        for index, expected in (("0", "for another validator"), ("1", "Account 1 of")):
            self.page.fill(
                "#access-token",
                self.run_command("access", "token", "--validator", index),
            )
            self.look_up_account("1")
            self.expect_text("#account-result", expected)
            self.assertEqual(self.page.input_value("#access-token"), "")
            self.save_screenshot(f"token-{index}")

    def test_tab_whose_timers_were_throttled_raises_no_alarm(self):
        self.page.clock.install()
        self.page.reload()
        self.expect_text("#validator-summary", "4 of 4 can vote")
        self.page.evaluate(
            """window.titles = [];
            new MutationObserver(() => titles.push(document.title))
              .observe(document.querySelector("title"), { childList: true })"""
        )
        self.page.clock.pause_at(self.page.evaluate("Date.now()") / 1000 + 2)
        # The poll that is in flight must end first, as it does in a real tab.
        self.page.wait_for_timeout(2000)
        with self.page.expect_request_finished():
            self.page.clock.fast_forward(60_000)
        titles = self.page.evaluate("titles")
        self.assertTrue(titles)
        self.assertNotIn("Unreachable", " ".join(titles))

    def test_each_banner_keeps_the_margin(self):
        status = self.page.request.get(f"{self.page.url}v1/status").json()
        self.page.route("**/v1/status", lambda route: route.fulfill(json=status))
        for kind, is_critical, expected in (
            ("low_disk", False, "needs attention"),
            ("banned", True, "not ready"),
            ("duplicate_key", True, "not ready"),
        ):
            status["problems"] = [{"kind": kind, "is_critical": is_critical}]
            status["diagnoses"] = [kind]
            self.expect_text("#diagnoses", kind)
            self.expect_text("#headline", expected)
            self.expect_text("#diagnoses", "1 of those may stop")

    def test_resumed_validator_blames_no_other_member(self):
        process_id = self.validators[0]["pid"]
        os.kill(process_id, signal.SIGSTOP)
        self.addCleanup(os.kill, process_id, signal.SIGCONT)
        self.expect_text(
            "#banner", re.compile(r"last answer came (1[2-9]|[2-9]\d) s ago")
        )
        os.kill(process_id, signal.SIGCONT)
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            status = self.page.request.get(f"{self.page.url}v1/status").json()
            self.assertNotIn("Contact", " ".join(status["diagnoses"]))
        self.expect_text("#headline", "The ledger works")

    def test_refresh_keeps_the_selection(self):
        self.page.locator("#genesis-root").select_text()
        for _ in range(5):
            self.page.wait_for_event("requestfinished")
        self.assertRegex(self.page.evaluate("String(getSelection())"), "^[0-9a-f]{64}$")

    def test_400_members_with_long_names_fit_a_phone(self):
        def answer_members(route):
            names = [f"{LONG_NAME} {index}" for index in range(400)]
            route.fulfill(json=[{"name": name, "is_validator": True} for name in names])

        def answer_status(route):
            status = route.fetch().json()
            faults = [("missing", False), ("banned", False), ("low disk space", True)]
            impaired = [
                {
                    "validator": 3 * index + 1,
                    "description": description,
                    "can_vote": can_vote,
                }
                for index, (description, can_vote) in enumerate(faults * 40)
            ]
            status["validators"] |= {
                "count": 400,
                "quorum": 267,
                "voting": 320,
                "quorum_margin": 53,
                "impaired": impaired,
            }
            status["heights"] = dict.fromkeys(status["heights"], 18) | {
                "highest_certified": 239
            }
            status["problems"] = [{"kind": "peer_banned", "is_critical": False}]
            status["diagnoses"] = [f"Contact {LONG_NAME} 4 (validator 4): banned."]
            route.fulfill(json=status)

        self.page.route("**/v1/members", answer_members)
        self.page.route("**/v1/status", answer_status)
        self.page.reload()
        self.expect_text("#member-name", LONG_NAME)
        self.expect_text("#banner", LONG_NAME)
        self.expect_text("#pipeline", "221 behind")
        expect(self.page.locator("#validator-grid span")).to_have_count(400)
        self.save_screenshot("desktop")

        self.page.set_viewport_size(PHONE_VIEWPORT)
        clipped_elements = self.page.locator("html, section, li").evaluate_all(
            "elements => elements.filter(element => element.scrollWidth > element.clientWidth).length"
        )
        self.assertEqual(clipped_elements, 0)
        label = self.page.locator("#throughput-chart text").first
        self.assertGreaterEqual(label.bounding_box()["height"], 12)


if __name__ == "__main__":
    unittest.main()
