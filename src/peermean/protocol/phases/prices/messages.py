"""The price agreement sends only the messages of consensus."""

from peermean.protocol.consensus import messages as consensus_messages

MESSAGE_TYPES = consensus_messages.MESSAGE_TYPES
