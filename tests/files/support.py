import io
import zipfile

import openpyxl

from peermean.files.costs.submissions import build_preview, parse_file
from peermean.files.options import ReadOptions
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import SessionSpec


def create_spec(*lane_names, **fields):
    lanes = tuple(LaneSpec(name, 0, 20000) for name in lane_names or ("SEA-PDX", "DEN-SLC", "HOU-MSY"))
    return SessionSpec(**{"topic": "reefer", "period": "2027-03", "lanes": lanes} | fields)


SPEC = create_spec()


def preview_file(data, spec=SPEC, saved=None, **options):
    data = data.encode() if isinstance(data, str) else data
    return build_preview(spec, parse_file(data, spec, ReadOptions(**options), saved))


def read_costs(data, spec=SPEC, **options):
    return {lane.lane: lane.cost for lane in preview_file(data, spec, **options).lanes}


def create_workbook(rows, merged_ranges=(), **number_formats):
    """`number_formats` maps a cell's coordinate to its format code."""
    workbook = openpyxl.Workbook()
    for row in rows:
        workbook.active.append(row)
    for cell_range in merged_ranges:
        workbook.active.merge_cells(cell_range)
    for coordinate, code in number_formats.items():
        workbook.active[coordinate].number_format = code
    return save_workbook(workbook)


def build_workbook(**sheets):
    """Return an openpyxl workbook with the rows of each of `sheets`, by title."""
    workbook = openpyxl.Workbook()
    workbook.remove(workbook.active)
    for title, rows in sheets.items():
        worksheet = workbook.create_sheet(title)
        for row in rows:
            worksheet.append(row)
    return workbook


def save_workbook(workbook):
    stream = io.BytesIO()
    workbook.save(stream)
    return stream.getvalue()


def replace_in_workbook(data, part_name, old, new):
    stream = io.BytesIO()
    with (
        zipfile.ZipFile(io.BytesIO(data)) as source,
        zipfile.ZipFile(stream, "w", zipfile.ZIP_DEFLATED) as copy,
    ):
        assert old in source.read(part_name)
        for name in source.namelist():
            content = source.read(name)
            copy.writestr(name, content.replace(old, new, 1) if name == part_name else content)
    return stream.getvalue()
