"""The error type of this package."""

from typing import Any


class PostriderError(Exception):
    """A failed call. `outcome` is "notApplied" or "unknown"."""

    def __init__(self, code: str, message: str, retryable: bool = False, outcome: str = "notApplied") -> None:
        super().__init__(code, message, retryable, outcome)
        self.code = code
        self.message = message
        self.retryable = retryable
        self.outcome = outcome
        # Whether opening the channel again creates its deleted mailbox.
        self.has_template = False

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def parse_error(error: dict[str, Any]) -> PostriderError:
    """Converts the member `error` of a response, or of one item of a bulk response."""
    parsed = PostriderError(error["code"], error["message"], error["retryable"], error["outcome"])
    parsed.has_template = "templateVersion" in error
    return parsed
