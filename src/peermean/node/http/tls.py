"""The TLS context of the owner's API."""

import ssl

from peermean.api.config import NodeConfig
from peermean.errors import InvalidInputError


def create_api_tls_context(config: NodeConfig) -> ssl.SSLContext | None:
    if config.api_certificate_file is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(config.api_certificate_file, config.api_key_file, password="")
    except OSError as error:
        raise InvalidInputError(
            f"cannot load api_certificate_file {config.api_certificate_file} with the unencrypted "
            f"api_key_file {config.api_key_file}: {error}"
        ) from error
    return context
