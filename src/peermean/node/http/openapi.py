"""The OpenAPI description of the HTTP API."""

import re
from typing import Any

import msgspec

from peermean.api import documents
from peermean.files.reports.export import MEDIA_TYPES
from peermean.node.http.authorization import get_required_role
from peermean.owner.endpoints import ENDPOINTS, Endpoint


def build_openapi_document(version: str, further_endpoints: tuple[Endpoint, ...] = ()) -> dict[str, Any]:
    """Return the OpenAPI 3.1 description of `ENDPOINTS` and `further_endpoints`."""
    endpoints = ENDPOINTS + further_endpoints
    bodies = (body for endpoint in endpoints for body in endpoint.requests + endpoint.responses)
    types = [documents.ErrorDocument, *dict.fromkeys(body for body in bodies if isinstance(body, type))]
    references, components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
    schemas = dict(zip(types, references, strict=True))
    # `decode_spec` also accepts an ISO 8601 time.
    components["SessionSpec"]["properties"]["closes_at"]["anyOf"].append(
        {"type": "string", "format": "date-time"}
    )
    paths: dict[str, dict[str, Any]] = {}
    for endpoint in endpoints:
        paths.setdefault(endpoint.path, {})[endpoint.method.lower()] = _describe_operation(endpoint, schemas)
    paths["/health"]["get"]["security"] = []
    paths["/v1/sessions"]["post"]["requestBody"]["required"] = False  # `copy_from` needs no body.
    return {
        "openapi": "3.1.0",
        "info": {"title": "peermean node", "version": version},
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(endpoint: Endpoint, schemas: dict[type, dict[str, Any]]) -> dict[str, Any]:
    def describe_content(bodies: tuple[type | str, ...]) -> dict[str, Any]:
        return dict(
            (body, {}) if isinstance(body, str) else (MEDIA_TYPES["json"], {"schema": schemas[body]})
            for body in bodies
        )

    path_parameters = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
        for name in re.findall(r"{(\w+)}", endpoint.path)
    ]
    query_parameters = [
        {"name": name, "in": "query", "schema": schema}
        for query in endpoint.queries
        for name, schema in msgspec.json.schema(query)["$defs"][query.__name__]["properties"].items()
    ]
    operation: dict[str, Any] = {
        "operationId": endpoint.operation,
        "summary": endpoint.summary,
        "x-least-role": get_required_role(endpoint.operation),
        "parameters": path_parameters + query_parameters,
        "responses": {
            "200": {"description": "Success.", "content": describe_content(endpoint.responses)},
            "default": {"description": "Failure.", "content": describe_content((documents.ErrorDocument,))},
        },
    }
    if endpoint.operation in ("submit_input", "withdraw_input"):
        description = "With the header Prefer: wait=N: stored and queued, but not committed within N seconds."
        operation["responses"]["202"] = operation["responses"]["200"] | {"description": description}
    if endpoint.requests:
        operation["requestBody"] = {"required": True, "content": describe_content(endpoint.requests)}
    return operation
