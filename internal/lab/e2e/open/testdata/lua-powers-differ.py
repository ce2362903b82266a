#!/usr/bin/python3
"""A script that rounds a power or a logarithm gets another whole number than on Valkey, with no error, and docs/scripts.md lists no such difference.

Go's Pow, Log, Log10 and Exp are less exact than the C library's. So a fare of 10,000 with four discounts of 10%, rounded up, is 6,562 and not 6,561.
To list the difference would mend the promise too, which this script cannot see. With CONTROL=1 the powers are exact in binary.
"""
from commands_kit import *

if CONTROL:
    expressions = ["math.ceil(10000 * 0.5^4)", "math.floor(4^(1/2))", "math.floor(math.log10(100))"]
else:
    expressions = ["math.ceil(10000 * 0.9^4)", "math.floor(8^(1/3))", "math.floor(math.log10(1e15))", "math.ceil(math.log(9) / math.log(3))"]
finish(differences(Conn(single().addr), Conn(valkey(), login=False), [["EVAL", "return " + e, 1, "k"] for e in expressions]))
