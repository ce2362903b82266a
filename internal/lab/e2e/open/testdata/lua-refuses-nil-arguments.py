#!/usr/bin/python3
"""Scripts that pass nil for an optional argument of a string function fail, although the manual says that scripts for Redis run unchanged.

Lua 5.1 takes such a nil for an absent argument. That is how s:find(text, nil, true) asks for a plain search, and how a function passes on an
argument that it was not given. Lunar refuses it in sub, find, match, byte and gsub. With CONTROL=1 a number takes the place of the nil.
"""
from commands_kit import *

calls = ["s:find(':', absent, true)", "s:sub(1, absent)", "s:match('%a+', absent)", "s:byte(absent)", "s:gsub(':', '-', absent)"]
head = "local s, absent = ARGV[1], " + ("1" if CONTROL else "nil")
finish(differences(Conn(single().addr), Conn(valkey(), login=False), [["EVAL", f"{head} return {call}", 1, "k", "held:k3:ann"] for call in calls]))
