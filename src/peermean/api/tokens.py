"""Named API tokens. Each is a file that is named by the token's digest, so a change applies at once.

The files are outside the store, because a restore must not revive a revoked token.
"""

import hashlib
import re
import time
from pathlib import Path
from typing import Literal, get_args

import msgspec

from peermean.api.config import generate_token
from peermean.documents import create_directory, load_document, save_document, sync_directory
from peermean.errors import ConflictError, InvalidInputError, NotFoundError, PeermeanError

Role = Literal["metrics", "viewer", "submitter", "admin"]
ROLES: tuple[Role, ...] = get_args(Role)
"""Each role may do everything that the earlier ones may."""
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._@-]{0,63}")


class TokenInfo(msgspec.Struct, frozen=True):
    name: str
    role: Role
    created_at: float | None = None

    def has_role(self, role: Role) -> bool:
        return ROLES.index(self.role) >= ROLES.index(role)


CONFIGURED_TOKEN = TokenInfo("(configuration)", "admin")


class TokenDirectory:
    def __init__(self, path: Path) -> None:
        self._path = path

    def create_token(self, name: str, role: Role) -> str:
        if not _NAME.fullmatch(name):
            raise InvalidInputError(f"the name {name[:80]!r} must have 1 to 64 letters, digits and . _ @ -")
        if any(info.name == name for info in self.list_tokens()):
            raise ConflictError(f"a token with the name {name!r} exists; revoke it first")
        token = generate_token()
        try:
            create_directory(self._path, 0o755)
        except OSError as error:
            raise InvalidInputError(f"cannot create {self._path}: {error.strerror}") from error
        save_document(TokenInfo(name, role, time.time()), self._get_path(token))
        return token

    def revoke_token(self, name: str) -> None:
        """A damaged file of another token does not prevent this."""
        paths = [
            path for path in self._path.glob("*.json") if (info := _read_token(path)) and info.name == name
        ]
        if not paths:
            raise NotFoundError(f"no token has the name {name!r}")
        try:
            for path in paths:
                path.unlink(missing_ok=True)
            sync_directory(self._path)
        except OSError as error:
            raise InvalidInputError(f"cannot change {self._path}: {error.strerror}") from error

    def list_tokens(self) -> list[TokenInfo]:
        tokens = (load_document(path, TokenInfo, "token file") for path in self._path.glob("*.json"))
        return sorted(tokens, key=lambda info: info.name)

    def find_token(self, token: str) -> TokenInfo | None:
        return _read_token(self._get_path(token))

    def _get_path(self, token: str) -> Path:
        return self._path / f"{hashlib.sha256(token.encode(errors='replace')).hexdigest()}.json"


def _read_token(path: Path) -> TokenInfo | None:
    """A file that is unreadable or damaged grants nothing."""
    try:
        return load_document(path, TokenInfo, "token file")
    except PeermeanError:
        return None
