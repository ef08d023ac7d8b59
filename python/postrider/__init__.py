"""A Postrider client for devices and test benches."""

from .client import Client, connect
from .errors import PostriderError
from .exclusive import ExclusiveSubscription, LeasedMessage
from .history import Gap, History
from .sender import Sender
from .subscription import Message, Subscription
from .values import JsDate, JsMap, JsSet, JsValue

__all__ = [
    "Client",
    "ExclusiveSubscription",
    "Gap",
    "History",
    "JsDate",
    "JsMap",
    "JsSet",
    "JsValue",
    "LeasedMessage",
    "Message",
    "PostriderError",
    "Sender",
    "Subscription",
    "connect",
]
