"""Seeded fault runs with a record of all requests, and planted defects that its checks must report."""

import pytest

from peermean.protocol.register.holder import Holder
from peermean.protocol.sharded.counted_members import CountedMembers
from peermean.protocol.sharded.rules import SlotRules
from peermean.testing.recorded_network import RecordedNetwork
from peermean.testing.request_fault_run import RequestFaultRun
