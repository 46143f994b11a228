"""The rank test: which linear functions of the honest inputs an observer's view determines.

It takes one column of the packed shares, which is four positions of a session's vector. The unknowns are the
inputs, the masks and the streams. Each known stream, offset, share and opened sum is an equation with its
recorded value, so a revealed function comes with its true value. `test_alternative_inputs.py` covers the
fingerprints, which combine columns.
"""

from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from peermean.crypto.field import MODULUS, expand_seed, subtract_vectors
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.parameters import ROW_COUNT, SHARE_COUNT
from tests.privacy.linear_algebra import reduce_rows


class InputElement(NamedTuple):
    member: int
    position: int
    revision: int = 0
    """It counts the member's distinct inputs to the session. A retry has the same one."""


def add_forms(*terms):
    """Return the sum of (factor, form) pairs. A form has a coefficient per unknown."""
    total = Counter()
    for factor, form in terms:
        for unknown, coefficient in form.items():
            total[unknown] = (total[unknown] + factor * coefficient) % MODULUS
    return total


class ColumnEquations:
    def __init__(self, observer, session, column):
        self.observer, self.session = observer, session
        self.positions = range(ROW_COUNT * column, ROW_COUNT * (column + 1))
        self.known_values = {}
        self.equations = []
        self._shares = {}
        """By sharing ID, per column: the forms of the basis, the dealing and the true shares."""
        self._offsets = defaultdict(list)
        """By stream: the form of each share with that stream, and its offset."""
        self._revisions = defaultdict(dict)
        for dealing in observer.recording.dealings:
            if session.key in dealing.context.session_ids:
                self._add_dealing(dealing, dealing.context.session_ids.index(session.key))
        self._add_offsets()
        for sharing_ids in sorted(observer.recording.summands[session.key]):
            self.add_opening(sharing_ids, observer.opened_elements.__contains__)

    def add_opening(self, sharing_ids, is_observed=lambda element: True):
        """Add the shares of a sum that satisfy `is_observed`. A basis of them determines the others."""
        signs = [-1 if sharing_id.role is Role.MASK else 1 for sharing_id in sharing_ids]
        for columns in zip(*map(self._shares.get, sharing_ids), strict=True):
            values = sum(sign * shares for sign, (_, _, shares) in zip(signs, columns, strict=True)) % MODULUS
            indexes = [index for index in range(SHARE_COUNT) if is_observed(int(values[index]))]
            for index in indexes[: len(columns[0][0])]:
                forms = (self._get_share_form(basis, dealing, index) for basis, dealing, _ in columns)
                self.equations.append((add_forms(*zip(signs, forms, strict=True)), int(values[index])))

    def solve(self):
        """Return a basis of the determined functions of inputs, as pairs of a form and its value."""
        unknowns = dict.fromkeys(
            key for form, _ in self.equations for key in form if key not in self.known_values
        )
        inputs = sorted(key for key in unknowns if isinstance(key, InputElement))
        others = sorted(
            (key for key in unknowns if not isinstance(key, InputElement)), key=lambda key: key[0]
        )
        columns = {key: index for index, key in enumerate([*others, *inputs])}
        matrix = np.zeros((len(self.equations) + 1, len(columns) + 1), np.int64)
        for row, (form, value) in zip(matrix, self.equations, strict=False):
            for key, coefficient in form.items():
                if key in columns:
                    row[columns[key]] = coefficient
                else:
                    value -= coefficient * self.known_values[key]
            row[-1] = value % MODULUS
        rows, pivots = reduce_rows(matrix[matrix.any(axis=1)])
        assert len(columns) not in pivots, "the equations contradict the recorded values"
        return [
            ({key: item for key, item in zip(inputs, row[len(others) : -1], strict=True) if item}, row[-1])
            for row, pivot in zip(map(np.ndarray.tolist, rows), pivots, strict=True)
            if pivot >= len(others)
        ]

    def _add_dealing(self, dealing, session_index):
        row_count, observer = dealing.context.row_count, self.observer
        secrets = self._list_secret_forms(dealing, session_index)
        stream_length = dealing.context.column_counts[session_index]
        columns = self._shares[dealing.sharing_id] = []
        for start in range(0, ROW_COUNT, row_count):
            column = self.positions[start] // row_count
            streams = [("1: stream", seeds[session_index], column) for seeds in dealing.seeds]
            basis = secrets[start : start + row_count] + [
                {streams[index]: 1} for index in dealing.stream_indexes
            ]
            shares = dealing.shares[session_index][:, column].astype(np.int64)
            columns.append((basis, dealing, shares))
            for index, stream in enumerate(streams):
                if observer.knows_stream(dealing, index, session_index):
                    self.known_values[stream] = int(expand_seed(stream[1], stream_length)[column])
                form = self._get_share_form(basis, dealing, index)
                if observer.knows_plain_share(dealing, index, session_index):
                    self.equations.append((form, int(shares[index])))
                if index in dealing.stream_indexes:
                    self._offsets[stream].append((form, 0))
                elif observer.knows_offset(dealing, index, session_index):
                    offset = np.frombuffer(dealing.dealer.offsets[index].parts[session_index], "<u4")
                    self._offsets[stream].append((form, int(offset[column])))

    def _list_secret_forms(self, dealing, session_index):
        is_input = dealing.context.role is Role.INPUT
        mask = dealing.dealer._mask if is_input else dealing.joint_vector
        mask_part = dealing.split_vector(mask)[session_index]
        mask_seed = self.observer.recording.mask_seeds[mask.tobytes()]
        forms = [{("2: mask", mask_seed, position): 1} for position in self.positions]
        if self.observer.knows_mask(dealing, mask):
            self.known_values.update({key: int(mask_part[key[2]]) for form in forms for key in form})
        if is_input:
            vector = subtract_vectors(dealing.split_vector(dealing.joint_vector)[session_index], mask_part)
            revisions = self._revisions[dealing.owner]
            revision = revisions.setdefault(vector.tobytes(), len(revisions))
            for form, position in zip(forms, self.positions, strict=True):
                form[key := InputElement(dealing.owner, position, revision)] = 1
                if dealing.owner in self.observer.coalition:
                    self.known_values[key] = int(vector[position])
        return forms

    def _add_offsets(self):
        """An unknown stream hides one share. It reveals the differences between several."""
        for stream, shares in self._offsets.items():
            if stream in self.known_values:
                self.equations += [(form, offset + self.known_values[stream]) for form, offset in shares]
            else:
                (first_form, first_offset), *others = shares
                for form, offset in others:
                    self.equations.append((add_forms((1, form), (-1, first_form)), offset - first_offset))

    @staticmethod
    def _get_share_form(basis, dealing, share_index):
        return add_forms(*zip(dealing.encoder[share_index].tolist(), basis, strict=True))


def find_functions(observer, session, position):
    """Return the determined functions of the inputs in the column of `position`."""
    return ColumnEquations(observer, session, position // ROW_COUNT).solve()


def describe_sum(recording, session, members, position):
    """Return the function that adds the first inputs of `members`, with its true value."""
    total = sum(int(recording.encode_input(session, member)[position]) for member in members)
    return {InputElement(member, position): 1 for member in members}, total % MODULUS
