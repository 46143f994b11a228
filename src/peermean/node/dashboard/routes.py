"""Serves the dashboard's static files, which contain no data and need no token.

The page keeps the API token in the tab's session storage and sends it as a header. The node sets no cookie
and no CORS header, so another site can neither make an authenticated request nor read a response. The content
security policy forbids outside resources, framing and the insertion of strings as HTML.
"""

import json
from pathlib import Path

from aiohttp import web

from peermean.files.reports.positions import BOUND_DESCRIPTIONS
from peermean.protocol.status import PHASES
from peermean.statistics.results import WITHHELD_DESCRIPTIONS

STATIC_DIRECTORY = Path(__file__).parent / "static"
STATIC_PREFIX = "/dashboard/"
SECURITY_HEADERS = {
    "Cache-Control": "no-cache",
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
    "Cross-Origin-Opener-Policy": "same-origin",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


def mount_dashboard(application: web.Application) -> None:
    application.router.add_get("/", _get_index)
    application.router.add_get(f"{STATIC_PREFIX}constants.js", _get_constants_module)
    application.router.add_static(STATIC_PREFIX, STATIC_DIRECTORY)
    application.on_response_prepare.append(_add_security_headers)


async def _get_index(request: web.Request) -> web.FileResponse:
    return web.FileResponse(STATIC_DIRECTORY / "index.html")


async def _get_constants_module(request: web.Request) -> web.Response:
    constants = {
        "BOUND_DESCRIPTIONS": BOUND_DESCRIPTIONS,
        "PHASES": PHASES,
        "WITHHELD_DESCRIPTIONS": WITHHELD_DESCRIPTIONS,
    }
    text = "".join(f"export const {name} = {json.dumps(value)};\n" for name, value in constants.items())
    return web.Response(text=text, content_type="text/javascript")


async def _add_security_headers(request: web.Request, response: web.StreamResponse) -> None:
    if request.path == "/" or request.path.startswith(STATIC_PREFIX):
        response.headers.update(SECURITY_HEADERS)
