"""Start `tappet dev --proxy 127.0.0.1:6379`, or set TAPPET_URL to another plain address."""

import json
import os
import threading
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import redis
import redis.asyncio

from tappet_booking import Desk, Ended, Hold, Sold, Taken, Unknown

URL = os.environ.get("TAPPET_URL", "redis://127.0.0.1:6379")
LONG = 600_000


class Forgetful(redis.Redis):
    """This loses the first reply to each command, as a connection that breaks would."""

    thread = threading.local()

    def execute_command(self, *words, **options):
        reply = super().execute_command(*words, **options)
        self.thread.loses = not getattr(self.thread, "loses", False)
        if self.thread.loses:
            raise redis.ConnectionError("the connection was reset")
        return reply


class Booking(unittest.TestCase):
    desk = Desk(redis.Redis.from_url(URL))

    def setUp(self):
        self.tag = uuid.uuid4()

    def seats(self, *numbers):
        return [f"{{{self.tag}}}:seat:{number}" for number in numbers]

    def test_a_booking_only_moves_forward(self):
        desk = self.desk
        hold = Hold(*json.loads(json.dumps(desk.hold("åsa", LONG, self.seats(1, 2)))))
        self.assertRaises(Taken, desk.hold, "bob", LONG, self.seats(2, 3))
        desk.extend(hold)
        sale = desk.confirm(hold)
        self.assertEqual(desk.confirm(hold), sale)
        self.assertRaises(Sold, desk.extend, hold)
        self.assertRaises(Sold, desk.release, hold)
        desk.refund(sale)
        self.assertRaises(Ended, desk.confirm, hold)

        later = desk.hold("åsa", LONG, self.seats(1, 2, 3))
        desk.refund(sale)
        desk.release(hold)
        desk.extend(later)
        desk.release(later)
        self.assertRaises(Ended, desk.confirm, later)

    def test_a_journey_is_sold_on_both_trains_or_on_neither(self):
        desk, back = self.desk, [f"{{{self.tag}:back}}:seat:1"]
        hold = desk.hold("ann", LONG, self.seats(1) + back)
        self.assertRaises(Taken, desk.hold, "bob", LONG, self.seats(2) + back)
        desk.extend(hold)
        sale = desk.confirm(hold)
        self.assertRaises(Sold, desk.release, hold)
        desk.refund(sale)

        later = desk.hold("bob", LONG, self.seats(1, 2) + back)
        desk.release(later._replace(seats=self.seats(1, 2)))  # This is as if it had expired on one train.
        self.assertRaises(Ended, desk.confirm, later)
        desk.release(later)
        desk.hold("cy", LONG, later.seats)

    def test_a_hold_that_has_expired_cannot_be_confirmed(self):
        hold, later = self.desk.hold("ann", 1, self.seats(1)), None
        while not later:
            time.sleep(0.01)
            with suppress(Taken):
                later = self.desk.hold("bob", LONG, self.seats(1))
        self.assertRaises(Ended, self.desk.confirm, hold)

    def test_a_rush_sells_each_seat_once(self):
        def buy(buyer):
            with suppress(Taken):
                return self.desk.confirm(self.desk.hold(buyer, LONG, self.seats(buyer % 10, buyer % 10 + 1))).seats
            return []

        with ThreadPoolExecutor(25) as buyers:
            sold = sum(buyers.map(buy, range(50)), [])
        self.assertGreaterEqual(len(sold), 8)
        self.assertEqual(len(set(sold)), len(sold))

    def test_a_client_that_sends_nothing_sells_nothing(self):
        self.assertRaises(TypeError, Desk, redis.asyncio.Redis.from_url(URL))
        self.assertRaises(Unknown, Desk(redis.Redis.from_url(URL).pipeline()).hold, "ann", LONG, self.seats(1))

    def test_wrong_use_gets_an_error_at_once(self):
        for millis, party in (0, self.seats(1)), (1.5, self.seats(1)), (LONG, []), (LONG, self.seats(1, 1)), (LONG, "a"):
            self.assertRaises(ValueError, self.desk.hold, "ann", millis, party)
        self.assertRaises(ValueError, self.desk.refund, self.desk.hold("ann", LONG, self.seats(1)))
        self.assertRaisesRegex(Unknown, "key", self.desk.hold, "ann", LONG, ["a" * 5000])


class BookingWithLostReplies(Booking):
    desk = Desk(Forgetful.from_url(URL, decode_responses=True))


if __name__ == "__main__":
    unittest.main()
