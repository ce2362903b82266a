#!/usr/bin/python3
"""Scripts that both Valkey and Redis run fail or answer otherwise, in ways that docs/scripts.md does not list.

A call of redis.debug or redis.breakpoint that was left in a script does nothing there, and fails the script here. rawget(_G, name), which is the
way to ask for a global that may be missing, finds none here. A difference that the page names is passed over. There is no fault.
With CONTROL=1 the scripts do without these.
"""
from commands_kit import *

page = open(os.path.join(os.environ["PROJECT"], "docs", "scripts.md")).read() if "PROJECT" in os.environ else ""
cases = (
    ("redis.debug", "redis.debug('seat', KEYS[1]) return redis.call('incr', KEYS[1])", "return redis.call('incr', KEYS[1])"),
    ("redis.breakpoint", "redis.breakpoint() return 1", "return 1"),
    ("rawget", "local api = rawget(_G, 'server') or rawget(_G, 'redis') return api.call('ping')", "return _G.redis.call('ping')"),
    ("rawget", "if rawget(_G, 'cmsgpack') then return 'msgpack' end return 'json'", "if _G.cmsgpack then return 'msgpack' end return 'json'"),
    ("gcinfo", "return gcinfo() >= 0", "return true"),
    ("string.dump", "return type(string.dump)", "return type(string.rep)"),
)
requests = [["EVAL", plain if CONTROL else script, 1, "k"] for name, script, plain in cases if name not in page]
finish(differences(Conn(single().addr), Conn(valkey(), login=False), requests))
