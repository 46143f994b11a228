"""An automatic request that takes the manual rank, to get above the promises of an abandoned manual one.

It may take any position of either rank, which covers every old disk. A version's last field marks it.
"""

from enum import Enum, auto

from tests.model.engine.register_model import RegisterModel

_MARK = "automatic"


class AutomaticRule(Enum):
    MANUAL_ENTRY_PREVENTS_AN_AUTOMATIC_PROMISE = auto()


class AutomaticModel(RegisterModel):
    def handle_share(self, register, version):
        has_manual_entry = bool(register.entry and register.entry[0] and register.entry[-1] != _MARK)
        if not self.allows(
            AutomaticRule.MANUAL_ENTRY_PREVENTS_AN_AUTOMATIC_PROMISE,
            not (has_manual_entry and version[-1] == _MARK),
        ):
            return register, False
        return super().handle_share(register, version)

    def _list_new_versions(self, state, request):
        versions = super()._list_new_versions(state, request)
        if not request.is_manual:
            manual_versions = super()._list_new_versions(state, request._replace(is_manual=True))
            versions += [(*version, _MARK) for version in manual_versions]
        return versions
