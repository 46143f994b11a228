"""Turns an organizer's session document, spreadsheet of lanes or earlier session into a specification."""

import asyncio
from functools import partial
from typing import Any

import msgspec

from peermean.api.documents import AnnouncementQuery
from peermean.errors import InvalidInputError
from peermean.files.catalogs import is_session_document, read_catalog, split_names
from peermean.files.markets import check_markets_used
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import normalize_column_name
from peermean.files.readers.currencies import find_currency_code
from peermean.node.owner.sessions import SessionService
from peermean.statistics.spec import Objective, SessionSpec, decode_spec

_OBJECTIVE_PARAMETERS = ("below_cost_penalty", "max_slope", "pass_count", "pass_seconds")


async def read_announcement(data: bytes, query: AnnouncementQuery, sessions: SessionService) -> SessionSpec:
    """The parameters of `query` replace a document's fields, and those the ones of `query.copy_from`."""
    fields = _parse_fields(query)
    is_document = is_session_document(data)
    if not is_document:
        spec = await _assemble_spec(query.copy_from, fields, sessions)
    else:
        defaults = _copy_fields(query.copy_from, sessions)
        async with sessions.announcement_lock:
            spec = await asyncio.to_thread(decode_spec, data, fields, defaults)
    if spec.currency is not None and find_currency_code(spec.currency) != spec.currency:
        raise InvalidInputError(f"currency is {spec.currency[:40]!r}, expected an ISO 4217 code such as USD")
    names = None if query.attributes is None else split_names(query.attributes)
    if not is_document and (data or query.copy_from is None):
        options = ReadOptions(sheet=query.sheet, decimal_separator=query.decimal_separator)
        lanes = await sessions.uploads.run_in_worker(
            partial(read_catalog, data, names, options, spec.currency)
        )
        spec = msgspec.structs.replace(spec, lanes=tuple(lanes))
    elif query.sheet or query.decimal_separator:
        raise InvalidInputError("sheet and decimal_separator apply only to a spreadsheet of lanes")
    elif names is not None:
        spec = await asyncio.to_thread(_select_attributes, spec, names)
    if spec.markets:
        await asyncio.to_thread(check_markets_used, spec)
    return msgspec.structs.replace(spec, objective=_update_objective(spec.objective, query))


def _parse_fields(query: AnnouncementQuery) -> dict[str, Any]:
    """Return the parameters of `query` that are fields of a session document."""
    fields = {
        name: value
        for name, value in msgspec.to_builtins(query).items()
        if name in SessionSpec.__struct_fields__ and name != "objective"
    }
    fields |= {name: None for name in ("currency", "cost_includes") if fields.get(name) == ""}
    if query.statistics is not None:
        fields["statistics"] = split_names(query.statistics)
    if query.closes_at is not None:
        fields["closes_at"] = (
            float(query.closes_at) if query.closes_at.isdecimal() else query.closes_at or None
        )
    return fields


async def _assemble_spec(
    source_id: str | None, fields: dict[str, Any], sessions: SessionService
) -> SessionSpec:
    """Apply `fields` to a copy of the session `source_id`, or else to a session without lanes."""
    fields = _copy_fields(source_id, sessions) | fields
    if missing_names := [name for name in ("topic", "period") if fields.get(name) is None]:
        raise InvalidInputError(f"a session without a JSON document needs {' and '.join(missing_names)}")
    async with sessions.announcement_lock:
        return await asyncio.to_thread(decode_spec, '{"lanes": []}', fields)


def _copy_fields(source_id: str | None, sessions: SessionService) -> dict[str, Any]:
    if source_id is None:
        return {}
    fields = msgspec.to_builtins(sessions.get_spec(source_id), enc_hook=list)
    return {name: value for name, value in fields.items() if name not in ("period", "closes_at")}


def _select_attributes(spec: SessionSpec, names: list[str]) -> SessionSpec:
    """Remove every lane attribute but `names`, which match as the columns of a spreadsheet do."""
    lanes = list(spec.lanes)
    selected_names = set(map(normalize_column_name, names))
    # An attribute with a comma in its name arrives as several names.
    name_parts = {
        attribute: set(map(normalize_column_name, split_names(attribute)))
        for attribute in {attribute for lane in lanes for attribute in lane.attributes}
    }
    kept = {attribute: parts for attribute, parts in name_parts.items() if parts and parts <= selected_names}
    if unknown_names := selected_names.difference(*kept.values()):
        raise InvalidInputError(f"attributes has {min(unknown_names)!r}, but no lane has that attribute")
    for index, lane in enumerate(lanes):
        attributes = {name: value for name, value in lane.attributes.items() if name in kept}
        lanes[index] = msgspec.structs.replace(lane, attributes=attributes)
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
