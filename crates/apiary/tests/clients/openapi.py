"""docs/openapi.yaml, held against the routes in the source and against the answers of a running node."""

import json
import re
import unittest
import urllib.error
import urllib.request

import jsonschema
import openapi_spec_validator
import yaml
from cluster import ROOT, URLS, call, eventually, sql, token

SPEC = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())
HTTP = ROOT / "crates/apiary/src/server/http"
METHODS = ["get", "post", "put", "patch", "delete"]


def resolved(part):
    """`part`, or what it refers to."""
    if "$ref" not in part:
        return part
    kind, name = part["$ref"].split("/")[-2:]
    return SPEC["components"][kind][name]


def example_url(path):
    examples = {it["name"]: it["example"] for it in map(resolved, SPEC["paths"][path].get("parameters", []))}
    return URLS[0] + path.format(**examples)


class Spec(unittest.TestCase):
    def check(self, path, method, body=None, headers=None):
        """Makes a call, checks that the file describes its answer, and returns the status."""
        request = urllib.request.Request(example_url(path), body, headers or {}, method=method.upper())
        try:
            answer = urllib.request.urlopen(request)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        responses = SPEC["paths"][path][method]["responses"]
        described = resolved(responses[str(answer.status) if answer.status < 400 else "default"])
        for name, header in described.get("headers", {}).items():
            self.assertTrue(name in answer.headers or not header.get("required"), name)
        if answer.status != 204:
            schema = described["content"][answer.headers.get_content_type()].get("schema")
            if schema:
                jsonschema.validate(json.load(answer), schema | {"components": SPEC["components"]})
        return answer.status

    def test_it_is_valid(self):
        openapi_spec_validator.validate(SPEC)

    def test_it_has_every_route_and_every_error_code_in_the_source(self):
        source = "".join(file.read_text() for file in HTTP.rglob("*.rs") if file.name != "forward.rs")
        self.assertCountEqual(re.findall(r'\.route\(\s*"(.*?)"', source), SPEC["paths"])
        variants = re.findall(r"^ +(\w+),", re.search(r"enum Code \{(.*?)\}", source, re.S)[1], re.M)
        codes = [re.sub(r"\B([A-Z])", r"_\1", variant).lower() for variant in variants]
        self.assertCountEqual(codes, SPEC["components"]["schemas"]["ErrorCode"]["enum"])

    def test_every_example_works_and_every_answer_is_as_described(self):
        sql("CREATE TABLE readings (ts TIMESTAMP, field INT, moisture DOUBLE)")
        for field in range(3):
            sql(f"INSERT INTO readings VALUES (now(), {field}, 0.5)")
        admin = {"Authorization": f"Bearer {token('create', 'ops', '--scope', 'admin')}"}
        eventually(lambda: call(f"{URLS[0]}/v1/access")[0] == 401)

        for path, operations in SPEC["paths"].items():
            for method in METHODS:
                with self.subTest(path=path, method=method):
                    if method not in operations:
                        self.assertEqual(call(example_url(path), None, method.upper(), admin)[0], 405)
                        continue
                    is_public = operations[method].get("security") == []
                    self.assertEqual(self.check(path, method) == 401, not is_public)
                    bodies = operations[method].get("requestBody", {}).get("content", {})
                    examples = {kind: body["example"] for kind, body in bodies.items() if "example" in body}
                    for kind, example in examples.items():
                        body = (example if isinstance(example, str) else json.dumps(example)).encode()
                        self.assertLess(self.check(path, method, body, admin | {"Content-Type": kind}), 300)
                        self.assertEqual(self.check(path, method, b"[", admin | {"Content-Type": kind}), 400)
                    if not examples:
                        self.assertLess(self.check(path, method, None, admin), 300)
        for kind in SPEC["paths"]["/v1/sql"]["post"]["responses"]["200"]["content"]:
            self.assertEqual(self.check("/v1/sql", "post", b'{"sql": "SELECT 1"}', admin | {"Accept": kind}), 200)
