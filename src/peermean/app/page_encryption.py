"""Protects a browser tab that outlives the app from the next server on its port.

Each response of the app has a key, which only this run can derive from the request's token. The tab keeps the
first one, and never sends it. It rejects a response without that key, and encrypts each query, header and
body with it. A check before a request would not suffice: a browser resends a request whose connection breaks.

The other side is `dashboard/static/page-encryption.js`. A message is a nonce and an AES-GCM ciphertext.
"""

import asyncio
import base64
import contextlib
import hmac
import secrets
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.crypto.sharing.encryption import NONCE_SIZE
from peermean.errors import InvalidInputError
from peermean.node.http.routing import ServerRequest

KEY_HEADER = "Peermean-Page-Key"
PARAMETERS_HEADER = "Peermean-Encrypted-Parameters"
"""The Base64 of an encrypted `_Parameters` in JSON. With it, the body is encrypted too."""
MAX_HEADER_BYTES = 2**16
_CIPHER_KEY = web.RequestKey("page_cipher", AESGCM)


class _Parameters(msgspec.Struct):
    query: list[tuple[str, str]]
    headers: dict[str, str]


class PageEncryption:
    def __init__(self) -> None:
        self._secret = secrets.token_bytes(32)

    async def add_key_header(self, request: web.Request, response: web.StreamResponse) -> None:
        response.headers[KEY_HEADER] = base64.b64encode(self._derive_key(request)).decode()

    @web.middleware
    async def decrypt_parameters(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if (text := request.headers.get(PARAMETERS_HEADER)) is None:
            return await handler(request)
        cipher = request[_CIPHER_KEY] = AESGCM(self._derive_key(request))
        try:
            parameters = msgspec.json.decode(
                _decrypt_message(cipher, base64.b64decode(text)), type=_Parameters
            )
        except ValueError as error:
            raise InvalidInputError(f"invalid header {PARAMETERS_HEADER}: {error}") from error
        (headers := request.headers.copy()).update(parameters.headers)
        return await handler(
            request.clone(rel_url=request.rel_url.with_query(parameters.query), headers=headers)
        )

    def _derive_key(self, request: web.Request) -> bytes:
        authorization = request.headers.get("Authorization", "").encode(errors="replace")
        return hmac.digest(self._secret, authorization, "sha256")


class PageRequest(ServerRequest):
    """Its body is decrypted if its parameters were encrypted."""

    @contextlib.asynccontextmanager
    async def receive_upload(self, semaphore: asyncio.Semaphore | None = None) -> AsyncIterator[bytes]:
        async with super().receive_upload(semaphore) as data:
            yield _decrypt_message(cipher, data) if (cipher := self.raw.get(_CIPHER_KEY)) else data


def _decrypt_message(cipher: AESGCM, message: bytes) -> bytes:
    try:
        return cipher.decrypt(message[:NONCE_SIZE], message[NONCE_SIZE:], None)
    except (InvalidTag, ValueError) as error:
        raise InvalidInputError(f"the request is not encrypted with this run's {KEY_HEADER}") from error
