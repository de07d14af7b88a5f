"""Calls a running gateway through a client that is generated from its OpenAPI document.

Run it with `scripts/test-guides python3 FILE`, after installing requirements.txt.
"""

import io
import json
import os
import subprocess
import sys
import tempfile
import unittest
from datetime import UTC, datetime, timedelta
from importlib import import_module
from inspect import signature
from pathlib import Path

import httpx
from jsonschema import Draft202012Validator

URL = os.environ["GATEWAY_URL"]
TOKEN = Path(os.environ["GATEWAY_TOKEN_FILE"]).read_text().strip()
DOCUMENT = httpx.get(f"{URL}/openapi.json").raise_for_status().json()
WAIT_MS = 60_000


def generate_client(output_directory):
    command = ["openapi-python-client", "generate", "--fail-on-warning", "--meta=none"]
    source = f"--url={URL}/openapi.json"
    subprocess.run([*command, source, f"--output-path={output_directory}"], check=True)


class GeneratedClientTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        directory = cls.enterClassContext(tempfile.TemporaryDirectory())
        generate_client(Path(directory, "generated"))
        sys.path.append(directory)
        cls.package = import_module("generated")
        cls.models = import_module("generated.models")
        cls.operations = {
            operation["operationId"]: operation
            for path in DOCUMENT["paths"].values()
            for operation in path.values()
        }

    def setUp(self):
        self.called_operations = set()

    def call_operation(self, name, token=TOKEN, **arguments):
        """Returns the parsed response, after validating it against the document."""
        self.called_operations.add(name)
        function = import_module(f"generated.api.default.{name}").sync_detailed
        if "wait_ms" in signature(function).parameters:
            arguments["wait_ms"] = WAIT_MS
        with self.package.AuthenticatedClient(URL, token) as client:
            response = function(client=client, **arguments)
        responses = self.operations[name]["responses"]
        declared = responses.get(str(response.status_code.value), responses["default"])
        content_type = response.headers["content-type"].split(";")[0]
        schema = declared["content"][content_type]["schema"]
        if content_type.endswith("json"):
            validator = Draft202012Validator(DOCUMENT | schema)
            validator.validate(json.loads(response.content))
        return response.parsed

    def submit_amount(self, key, amount):
        transfer = self.models.TransferBody(from_=0, to=2, amount=str(amount))
        body = self.models.TransferList([transfer])
        return self.call_operation("submit_transfers", idempotency_key=key, body=body)

    def test_every_operation_matches_the_document(self):
        amount = 2**53 + 1
        initial_balance = int(self.call_operation("get_account", account=2).balance)
        saved = self.submit_amount("python/1", amount)
        self.assertEqual([result.status for result in saved.results], ["applied"])
        self.assertEqual(self.submit_amount("python/1", amount), saved)
        self.assertEqual(self.call_operation("get_submission", key="python/1"), saved)
        receipt = self.call_operation("get_receipt", key="python/1").payload.read()
        self.assertIn(bytes.fromhex(saved.request_id), receipt)
        balance = self.call_operation("get_account", account=2).balance
        self.assertEqual(int(balance), initial_balance + amount)

        heights = {"from_height": saved.height, "to_height": saved.height}
        statement = self.call_operation("get_statement", account=2, **heights)
        self.assertEqual([entry.balance for entry in statement.entries], [balance])
        # The guides have recovered this ledger, so a position needs its timeline.
        next_cursor = self.call_operation("get_feed", limit=1).next_cursor
        timeline = "".join(next_cursor.partition(".")[1:])
        feed = self.call_operation("get_feed", cursor=f"{saved.height}-0{timeline}")
        self.assertEqual(feed.entries[0].amount, str(amount))
        position = f"{saved.height}-{feed.entries[0].index}"
        entry = self.call_operation("get_transfer", position=position)
        self.assertEqual(entry, feed.entries[0])
        receipt = self.call_operation("get_transfer_receipt", position=position)
        self.assertIn(bytes.fromhex(saved.request_id), receipt.payload.read())
        members = self.call_operation("list_members").members
        names = sorted(member.name for member in members)
        self.assertEqual(names[:2], ["Utility 0", "Utility 1"])

        body = import_module("generated.types").File(
            io.BytesIO(b"from,to,amount,reference\n0,2,5,PY-1\n")
        )
        arguments = {
            "idempotency_key": "python-run",
            "expect_total": "5",
            "expect_rows": 1,
        }
        report = self.call_operation("submit_run", body=body, **arguments)
        self.assertIn("\n2,0,2,5,PY-1,false,applied,,true,", report)

        opened = self.call_operation("open_account", idempotency_key="python-open")
        record = self.call_operation("get_account", account=opened.results[0].account)
        self.assertEqual((record.owner, record.balance), (0, "0"))
        page = self.call_operation("list_accounts")
        while page.next_cursor:
            page = self.call_operation(
                "list_accounts", at_height=page.height, cursor=page.next_cursor
            )
        self.assertEqual(page.accounts[-1].account, record.account)
        self.assertIsNone(self.call_operation("get_token").remaining_daily_amount)
        self.check_grant_operations(record.account)
        self.assertEqual(self.called_operations, set(self.operations))

    def check_grant_operations(self, account):
        expires_at = datetime.now(UTC) + timedelta(days=1)
        body = self.models.GrantBody(
            account=account, grantee=1, expires_at=expires_at, is_locked=False
        )
        saved = self.call_operation("create_grant", idempotency_key="grant", body=body)
        grant_id = saved.results[0].grant_id
        grant = self.call_operation("get_grant", grant_id=grant_id)
        self.assertEqual((grant.account, grant.balance), (account, "0"))
        page = self.call_operation("list_grants", role=self.models.ListGrantsRole.OWNER)
        self.assertEqual([grant.grant_id for grant in page.grants], [grant_id])
        transfer = self.models.TransferBody(from_=account, to=0, amount="3")
        body = self.models.TransferList([transfer])
        prediction = self.call_operation("predict_transfers", body=body)
        self.assertEqual(prediction.results[0].shortfall, "3")
        ended = self.call_operation(
            "end_grant", grant_id=grant_id, idempotency_key="end"
        )
        self.assertEqual(ended.results[0].status, "applied")

    def test_errors_parse_as_problems(self):
        rejected = self.submit_amount("python-2", 2**64 - 1)
        self.assertEqual(rejected.results[0].status, "insufficient_funds")
        problems = {
            "request_conflict": self.submit_amount("python-2", 1),
            "malformed": self.submit_amount("python-3", 1.5),
            "unknown_request": self.call_operation("get_receipt", key="python-3"),
            "unknown_account": self.call_operation("get_account", account=2**32 - 1),
            "unauthorized": self.call_operation("get_feed", token="wrong"),
        }
        for expected_code, problem in problems.items():
            self.assertEqual(problem.code, self.models.ErrorCode(expected_code))


if __name__ == "__main__":
    unittest.main()
