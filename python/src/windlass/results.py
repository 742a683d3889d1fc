"""What calls take and return. Times are milliseconds since 1970."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from ._values import Id, Time


class Link(NamedTuple):
    """A plain tuple of three or four values serves as well."""

    src: Id
    dst: Id
    time: Time
    kind: str = ""


@dataclass(frozen=True)
class Rejection:
    """A link that is in no window. `index` is its position among the given links or rows, from 0."""

    index: int
    reason: Literal["late", "future", "invalid", "denied"]
    detail: str | None = None


@dataclass
class Verdict:
    """What became of some links. Those that are accepted are safe on disk."""

    accepted: int = 0
    rejected: list[Rejection] = field(default_factory=list)
    restamped: dict[int, int] = field(default_factory=dict)
    """The new time of each late link that was accepted with `restamp`, by its position."""
    skipped: int = 0
    """The rows of a data frame that lack an id, and so hold no link."""

    def __str__(self) -> str:
        reasons = Counter(rejection.reason for rejection in self.rejected)
        counts = [f"{self.accepted} accepted", *(f"{count} {reason}" for reason, count in sorted(reasons.items()))]
        return ", ".join(counts + ([f"{self.skipped} skipped"] if self.skipped else []))


@dataclass(frozen=True)
class Account:
    """An account's ring. One that was never seen has no label, and the size 0."""

    account: str
    label: str | None
    size: int
    tags: dict[str, int]
    """How many accounts of the ring have each tag, without the zeros."""
    full: bool
    """Whether the id has passed its cap."""


@dataclass(frozen=True)
class Lookup:
    """Accounts in the order asked, all from one window, which ends at `as_of`."""

    window: int
    as_of: int
    accounts: list[Account]


@dataclass(frozen=True)
class Neighbour:
    """An account that a search has reached. `via` is a link to one that is a hop nearer, either way round."""

    account: str
    hops: int
    tags: list[str]
    busy: bool
    """Whether it has too many neighbours for the search to go on from it."""
    via: Link | None
    binds: bool = True
    """False if its kind or a cap keeps `via` from putting its accounts into one ring."""


@dataclass(frozen=True)
class Near:
    """What a search has found, the nearest first. It is not `complete` if more accounts were in reach than its limit."""

    window: int
    complete: bool
    tags: dict[str, list[int]]
    """How many of the accounts have each tag, at each distance from 0 on."""
    accounts: list[Neighbour]


@dataclass(frozen=True)
class Window:
    """A published window. `links` counts its own links, and `accounts` and `components` are totals."""

    window: int
    start: int
    end: int
    links: int
    accounts: int
    components: int


@dataclass(frozen=True)
class TagChange:
    """A change of tags that is safe on disk. It shows from `window` on, or from each account's time if that is later."""

    window: int
    late: list[int]
    """The positions of accounts whose times lie in closed windows. They change in the first window that they can."""
    future: list[int]
    """The positions of accounts whose times are too far ahead. They do not change."""


@dataclass(frozen=True)
class Retraction:
    """It removes the matching sightings before `until`. `window` is the first to show that, once it is published."""

    id: str
    state: Literal["pending", "applied", "failed"]
    until: int
    window: int | None
