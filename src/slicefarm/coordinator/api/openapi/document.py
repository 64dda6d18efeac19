"""Turns the table of operations into OpenAPI 3.1."""

import re
from http import HTTPStatus
from typing import Any

import msgspec

from slicefarm.coordinator.api.openapi.operations import (
    ANY_REQUEST_CAN_GET,
    ERRORS,
    OPERATIONS,
    PARAMETERS,
    Operation,
    Problem,
)
from slicefarm.model import scan
from slicefarm.model.config import ClusterConfig
from slicefarm.model.recipe import SOFTWARE

Json = dict[str, Any]

_REFERENCE = "#/components/schemas/{name}"
_SETTINGS_LIMITS = {
    "rows": {"minimum": 1, "maximum": scan.MAX_SIDE},
    "columns": {"minimum": 2, "maximum": scan.MAX_SIDE},
    "angles_deg": {"maxItems": scan.MAX_ANGLES},
    "flats": {"minimum": 0, "maximum": scan.MAX_REFERENCE_FRAMES},
    "darks": {"minimum": 0, "maximum": scan.MAX_REFERENCE_FRAMES},
    "deadline_s": {"minimum": 1, "maximum": scan.MAX_DEADLINE_S},
}
"""`ScanSettings` checks these by hand, for the sake of its messages, so its type does not show them."""


def describe(config: ClusterConfig) -> Json:
    schemas = _Schemas()
    servers = {
        "coordinators": [{"url": node.url} for node in config.coordinators],
        "stores": [{"url": store.url} for store in config.membership.values() if store.zone == "tier"],
    }
    paths: dict[str, Json] = {}
    for operation in OPERATIONS:
        method, path = operation.request.split()
        described = paths.setdefault(path, {})[method.lower()] = _operation(operation, path, schemas)
        if operation.at != ("coordinators",):
            described["servers"] = [server for role in operation.at for server in servers[role]]
    for field, limits in _SETTINGS_LIMITS.items():
        schemas.named["ScanSettings"]["properties"][field] |= limits
    return {
        "openapi": "3.1.0",
        "info": {"title": "slicefarm", "version": SOFTWARE.split()[-1], "summary": "Tomography scans in, slices out"},
        "servers": servers["coordinators"],
        "security": [{"token": []}],
        "paths": paths,
        "components": {"schemas": schemas.named, "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}},
    }


class _Schemas:
    def __init__(self) -> None:
        self.named: Json = {}

    def of(self, kind: Any) -> Json:
        (schema,), named = msgspec.json.schema_components([kind], ref_template=_REFERENCE)
        self.named |= named
        return schema

    def content(self, kind: Any) -> Json:
        if kind is bytes:
            return {"application/octet-stream": {"schema": {"type": "string", "format": "binary"}}}
        return {"text/plain" if kind is str else "application/json": {"schema": self.of(kind)}}


def _operation(operation: Operation, path: str, schemas: _Schemas) -> Json:
    in_path = re.findall(r"\{(\w+)\}", path)
    described: Json = {
        "operationId": operation.name,
        "summary": operation.summary,
        "parameters": [
            *(_parameter(name, "path", schemas) for name in in_path),
            *(_parameter(name, "query", schemas) for name in operation.query.split()),
            *(_parameter(name, "header", schemas) for name in operation.headers.split()),
        ],
        "responses": _successes(operation, schemas) | _refusals(operation, schemas),
    }
    if operation.body:
        described["requestBody"] = {"required": True, "content": schemas.content(operation.body)}
    if "signature" in in_path:
        described["security"] = []
    return described


def _parameter(name: str, place: str, schemas: _Schemas) -> Json:
    kind, text = PARAMETERS[name]
    return {"name": name, "in": place, "required": place == "path", "description": text, "schema": schemas.of(kind)}


def _successes(operation: Operation, schemas: _Schemas) -> Json:
    meanings = {"200": "A repeat", "201": "Created"} if operation.creates else {"200": "Done"}
    content = schemas.content(operation.answer)
    answers = {status: {"description": text, "content": content} for status, text in meanings.items()}
    if operation.redirects:
        answers["307"] = {"description": "To a store, by a signed link", "headers": _header("Location", "string")}
    return answers


def _refusals(operation: Operation, schemas: _Schemas) -> Json:
    possible, answers = f"{ANY_REQUEST_CAN_GET} {operation.errors}".split(), {}
    for status, known in ERRORS.items():
        if codes := [code for code in known.split() if code in possible]:
            schema = {"allOf": [schemas.of(Problem), {"properties": {"code": {"enum": codes}}}]}
            answers[str(status)] = {
                "description": f"{HTTPStatus(status).phrase}: {', '.join(codes)}",
                "content": {"application/problem+json": {"schema": schema}},
                "headers": _header("Retry-After", "integer") if status == 429 else {},
            }
    return answers


def _header(name: str, kind: str) -> Json:
    return {name: {"required": True, "schema": {"type": kind}}}
