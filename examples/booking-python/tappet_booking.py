"""Holds and sells seats, so that none is sold twice however late, and however often, a request arrives.

It takes a redis-py client that is connected to `tappet proxy` or to a plain address.

    desk = Desk(redis.Redis.from_url(url))
    hold = desk.hold("ann", 600_000, ["{train:12}:seat:5", "{train:12}:seat:6"])
    # Take the payment here.
    sale = desk.confirm(hold)

Holds and sales are named tuples, so they can wait as JSON in a session: Hold(*json.loads(text)). Keep them from customers: whoever
can edit one can name any booking. Every call but hold may be repeated, from any process. The seats' values are those of the Go package.
"""

import inspect
import re
import secrets
import time
import uuid
from contextlib import suppress
from typing import NamedTuple, Sequence

import redis
from redis.exceptions import ClusterDownError, TryAgainError


class Taken(Exception):
    """A seat is held or sold already."""


class Sold(Exception):
    """The hold has become a sale."""


class Ended(Exception):
    """The booking has expired, or was released or refunded."""


class Unknown(Exception):
    """The step may or may not have happened. Make the same call again, but for hold, whose seats come free when its time is up."""


class Hold(NamedTuple):
    seats: Sequence[str]
    value: str
    millis: int


class Sale(NamedTuple):
    seats: Sequence[str]
    value: str


_PATIENCE_SECONDS = 10


class Desk:
    """A desk keeps no state, and is as safe for threads as its client."""

    def __init__(self, client: redis.Redis):
        if inspect.iscoroutinefunction(client.execute_command):
            raise TypeError("give the desk a redis.Redis, and not a client for asyncio")
        self._client = client

    def hold(self, buyer: str, millis: int, seats: Sequence[str]) -> Hold:
        """Takes all of the seats for a time, or none and raises Taken. They may be on several trains."""
        hold = _check(Hold(seats[:], f"held:{secrets.token_hex(16)}:{buyer}", millis), "held")
        if not self._write(*_set_all(hold), "NX", "PX", millis, "ONCE", _new_token()):
            raise Taken("a seat is taken")
        return hold

    def extend(self, hold: Hold) -> None:
        """Makes a hold last its whole length again, or raises Sold or Ended."""
        self._change(hold, *_set_all(_check(hold, "held")), "IFEQ", hold.value, "PX", hold.millis)

    def confirm(self, hold: Hold) -> Sale:
        """Makes a hold a sale, which never expires, or raises Ended. Give a payment back only then."""
        sale = _sale_of(_check(hold, "held"))
        with suppress(Sold):
            self._change(hold, *_set_all(sale), "IFEQ", hold.value)
        return sale

    def release(self, hold: Hold) -> None:
        """Ends a hold, so that it can never be confirmed, or raises Sold."""
        for part in _by_train(_check(hold, "held")):
            with suppress(Ended):
                self._change(part, *_delete_all(part))

    def refund(self, sale: Sale) -> None:
        """Ends a sale. Nothing else frees a seat that is sold."""
        self._write(*_delete_all(_check(sale, "sold")))

    def _change(self, hold, *write):
        """If the hold is gone, no confirmation that is on its way can succeed. So what the seat says then is final."""
        if self._write(*write):
            return
        seat = self._ask("GET", hold.seats[0])
        if isinstance(seat, bytes):
            seat = seat.decode(errors="replace")
        if seat is not None and not isinstance(seat, str):
            raise _misfit(seat)
        # The id is enough to tell a booking. A buyer's name may come back changed, if the client's encoding lacks its letters.
        if seat and seat.split(":")[:2] == _sale_of(hold).value.split(":")[:2]:
            raise Sold("the hold has become a sale")
        raise Ended("the booking has ended")

    def _write(self, *words):
        """Reports whether the write's condition held."""
        reply = self._ask(*words)
        if reply not in (0, 1):
            raise _misfit(reply)
        return reply == 1

    def _ask(self, *words):
        """A repeat is harmless: a hold keeps its token, and every other write has a condition that only its booking meets."""
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while True:
            try:
                return self._client.execute_command(*words)
            except redis.RedisError as error:
                if not _may_pass(error) or time.monotonic() > deadline:
                    raise Unknown(f"no answer about the booking: {error}") from error
            time.sleep(0.05)


def _misfit(reply):
    return Unknown(f"the client's reply does not fit the command: {reply!r}")


def _may_pass(error):
    passing = (redis.ConnectionError, redis.TimeoutError, ClusterDownError, TryAgainError)
    return isinstance(error, passing) or str(error).startswith(("UNCERTAIN", "CLUSTERDOWN", "TRYAGAIN", "NOTDONE"))


def _check(claim, stage):
    if not claim.value.startswith(stage + ":"):
        raise ValueError(f"this step needs seats that a desk has {stage}")
    if isinstance(claim.seats, (str, bytes)) or not claim.seats:
        raise ValueError("a booking needs a list of seats")
    if len(set(claim.seats)) < len(claim.seats):
        raise ValueError("the party has one seat twice")
    if stage == "held" and not (isinstance(claim.millis, int) and claim.millis > 0):
        raise ValueError("a hold must last for a whole number of milliseconds")
    return claim


def _sale_of(hold):
    return Sale(hold.seats, hold.value.replace("held:", "sold:", 1))


def _by_train(hold):
    """A journey's hold may have expired on one train and stand on another, where a release of the whole would leave it."""
    trains = {}
    for seat in hold.seats:
        tag = re.match(r"[^{]*\{([^}]+)\}", str(seat))
        trains.setdefault(tag[1] if tag else seat, []).append(seat)
    return [hold._replace(seats=seats) for seats in trains.values()]


def _set_all(claim):
    return ["MSETEX", len(claim.seats), *(word for seat in claim.seats for word in (seat, claim.value))]


def _delete_all(claim):
    return ["MDELIFEQ", len(claim.seats), *claim.seats, claim.value]


def _new_token():
    millis = time.time_ns() // 1_000_000
    return str(uuid.UUID(int=millis << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)))
