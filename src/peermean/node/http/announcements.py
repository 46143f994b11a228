"""Turns an organizer's session document, spreadsheet of lanes or earlier session into a specification."""

import asyncio
import codecs
from functools import partial
from typing import Any

import msgspec

from peermean.api.documents import AnnouncementQuery
from peermean.errors import InvalidInputError
from peermean.files.catalogs import read_catalog
from peermean.files.options import ReadOptions
from peermean.node.owner.sessions import SessionService
from peermean.statistics.spec import Objective, SessionSpec, decode_spec

_OBJECTIVE_PARAMETERS = ("below_cost_penalty", "max_slope")


async def read_announcement(data: bytes, query: AnnouncementQuery, sessions: SessionService) -> SessionSpec:
    """The parameters of `query` replace the fields of a document or of the session `query.copy_from`."""
    fields = _parse_fields(query)
    if not data.removeprefix(codecs.BOM_UTF8).lstrip().startswith(b"{"):
        spec = await _assemble_spec(data, query, fields, sessions)
    elif query.copy_from is None:
        async with sessions.announcement_lock:
            spec = await asyncio.to_thread(decode_spec, data, fields)
    else:
        raise InvalidInputError(
            "a copied session takes a spreadsheet of lanes or no file, but no JSON document"
        )
    return msgspec.structs.replace(spec, objective=_update_objective(spec.objective, query))


def _parse_fields(query: AnnouncementQuery) -> dict[str, Any]:
    """Return the parameters of `query` that are fields of a session document."""
    fields = {
        name: value
        for name, value in msgspec.to_builtins(query).items()
        if name in SessionSpec.__struct_fields__ and name != "objective"
    }
    if query.statistics is not None:
        fields["statistics"] = _split_names(query.statistics)
    if query.closes_at is not None:
        fields["closes_at"] = (
            float(query.closes_at) if query.closes_at.isdecimal() else query.closes_at or None
        )
    return fields


async def _assemble_spec(
    data: bytes, query: AnnouncementQuery, fields: dict[str, Any], sessions: SessionService
) -> SessionSpec:
    """Combine the copied session, `fields` and the lanes of the spreadsheet `data`; the later one wins."""
    if query.copy_from is not None:
        source = msgspec.to_builtins(sessions.get_spec(query.copy_from), enc_hook=list)
        fields = source | {"period": None, "closes_at": None} | fields
    if missing_names := [name for name in ("topic", "period") if fields.get(name) is None]:
        raise InvalidInputError(f"a session without a JSON document needs {' and '.join(missing_names)}")
    async with sessions.announcement_lock:
        spec = await asyncio.to_thread(decode_spec, '{"lanes": []}', fields)
    if query.copy_from is not None and not data:
        return spec
    options = ReadOptions(sheet=query.sheet, decimal_separator=query.decimal_separator)
    names = None if query.attributes is None else _split_names(query.attributes)
    lanes = await sessions.uploads.run_in_worker(partial(read_catalog, data, names, options))
    return msgspec.structs.replace(spec, lanes=tuple(lanes))


def _update_objective(objective: Objective | None, query: AnnouncementQuery) -> Objective | None:
    """A change of the type keeps the constraints and couplings, and resets the other parameters."""
    if query.objective == "none":
        objective = None
    elif query.objective is not None:
        objective = objective or Objective(query.objective)
        if objective.type != query.objective:
            objective = Objective(
                query.objective, couplings=objective.couplings, constraints=objective.constraints
            )
    values = {name: value for name in _OBJECTIVE_PARAMETERS if (value := getattr(query, name)) is not None}
    if objective is None and values:
        raise InvalidInputError(f"{next(iter(values))} applies only to a price session; set objective")
    return objective and msgspec.structs.replace(objective, **values)


def _split_names(text: str) -> list[str]:
    return [name.strip() for name in text.split(",") if name.strip()]
