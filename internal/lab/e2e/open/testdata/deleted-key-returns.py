#!/usr/bin/python3
"""K17: an item that is given back creates its deleted key again, with no expiry.

A worker's BLPOP takes the first of two items while the proxy pauses, and the worker hangs up. Another client then gives the list an expiry,
and deletes it. Once the proxy has gone on, the key must still be absent, since no client has written it since.
With CONTROL=1, the proxy goes on before the list is deleted.
"""
from lab import *
from forwarder_kit import *

nodes = cluster(3)


def delete():
    [ask(nodes[0].addr, "EXPIRE", "basket", 600), ask(nodes[0].addr, "DEL", "basket")] == [1, 1] or give_up("the list was not deleted")


pop_for_a_client_that_leaves(nodes, "basket", (lambda: None) if CONTROL else delete)
CONTROL and delete()
items, life = ask(nodes[0].addr, "LRANGE", "basket", 0, -1), ask(nodes[0].addr, "TTL", "basket")
isinstance(items, list) or give_up(items)
finish([f"the deleted list is back with {items}, and its TTL is {life}"] * bool(items))
