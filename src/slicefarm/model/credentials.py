"""Tokens and link signatures, all derived from the cluster's secret, so that any node can check them alone."""

import hmac


class Credentials:
    def __init__(self, secret: str) -> None:
        self._secret = secret.encode()
        self.operator_token = self.derive("operator").hex()
        self.node_token = self.derive("node").hex()

    def derive(self, purpose: str) -> bytes:
        return hmac.digest(self._secret, purpose.encode(), "sha256")

    def sign(self, link: str) -> str:
        """A signature that opens this one link without a token. It never expires, so clocks do not matter."""
        return self.derive(f"link {link}").hex()
