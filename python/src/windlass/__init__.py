"""The client of Windlass. Start at `Client`. The manual's page is docs/python.md."""

from .client import Client
from .errors import NoAnswer, Refused, WindlassError
from .results import Account, Link, Lookup, Near, Neighbour, Rejection, Retraction, TagChange, Verdict, Window
from .writer import Writer

__all__ = [
    "Account",
    "Client",
    "Link",
    "Lookup",
    "Near",
    "Neighbour",
    "NoAnswer",
    "Refused",
    "Rejection",
    "Retraction",
    "TagChange",
    "Verdict",
    "WindlassError",
    "Window",
    "Writer",
]
