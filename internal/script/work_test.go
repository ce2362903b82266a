package script

import "testing"

func TestAScanGetsPastALongMember(t *testing.T) {
	newStore().play(t, `
		return redis.call("sadd", "k", ("a"):rep(1e6), ("a"):rep(250) .. "b") -> 2
		return #redis.call("sscan", "k", 0, "match", "*" .. ("x"):rep(60) .. "*")[2] -> 0
		return #redis.call("sscan", "k", 0, "match", "*" .. ("a"):rep(250) .. "c")[2] -> 0`)
}

func TestSlowNumeralsCountAsWork(t *testing.T) {
	newStore().play(t, `
		local t = {} for i = 1, 1e4 do t[i] = "5e-324" end return redis.call("rpush", "k", unpack(t)) -> 10000
		return #redis.call("sort_ro", "k") -> -ERR this request would read or change too many elements…
		local t = {} for i = 1, 1e4 do t[i] = "1.5" end return redis.call("rpush", "{k}2", unpack(t)) -> 10000
		return #redis.call("sort_ro", "{k}2") -> 10000`)
}
