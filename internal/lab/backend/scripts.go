package backend

import (
	"crypto/sha1"
	"fmt"
	"strconv"
)

type script struct{ source, sha string }

func newScript(source string) script {
	return script{source, fmt.Sprintf("%x", sha1.Sum([]byte(source)))}
}

// Each script takes the train's hash and the booking's record as its first two keys. It replies with whether it changed
// anything, and with the train's version, which every change raises by one. Those versions give the checker the order of the writes.
// A record has the booking's state, the version at which it got that, and the passenger's details. It is kept for a day.
var scripts = [...]script{
	// The other keys are the legs. The arguments are the booking's number, its details, and its seats.
	hold: newScript(`
local seats = {unpack(ARGV, 3)}
for leg = 3, #KEYS do
  for _, owner in ipairs(redis.call('HMGET', KEYS[leg], unpack(seats))) do
    if owner then return {0, tonumber(redis.call('HGET', KEYS[1], 'version')) or 0} end
  end
end
local fields = {}
for _, seat in ipairs(seats) do
  fields[#fields + 1] = seat
  fields[#fields + 1] = ARGV[1]
end
for leg = 3, #KEYS do redis.call('HSET', KEYS[leg], unpack(fields)) end
redis.call('HINCRBY', KEYS[1], 'taken', #seats * (#KEYS - 2))
local version = redis.call('HINCRBY', KEYS[1], 'version', 1)
redis.call('SET', KEYS[2], 'held:' .. version .. ':' .. ARGV[2], 'EX', 86400)
return {1, version}`),

	confirm: newScript(`
local details = string.match(redis.call('GET', KEYS[2]) or '', '^held:%d+:(.*)')
if not details then return {0, tonumber(redis.call('HGET', KEYS[1], 'version')) or 0} end
redis.call('HINCRBY', KEYS[1], 'sales', 1)
local version = redis.call('HINCRBY', KEYS[1], 'version', 1)
redis.call('SET', KEYS[2], 'sold:' .. version .. ':' .. details, 'EX', 86400)
return {1, version}`),

	// The other keys are the legs, and the arguments are the seats. It ends a hold, or refunds a sale.
	release: newScript(`
local state = string.sub(redis.call('GET', KEYS[2]) or '', 1, 4)
if state ~= 'held' and state ~= 'sold' then return {0, tonumber(redis.call('HGET', KEYS[1], 'version')) or 0} end
for leg = 3, #KEYS do redis.call('HDEL', KEYS[leg], unpack(ARGV)) end
redis.call('HINCRBY', KEYS[1], 'taken', -#ARGV * (#KEYS - 2))
local version = redis.call('HINCRBY', KEYS[1], 'version', 1)
redis.call('SET', KEYS[2], 'free:' .. version .. ':', 'EX', 86400)
return {1, version}`),

	// It has a hold's keys for each of two trains, and a hold's arguments. It replies with the number of the train that has
	// a seat taken, or 0 if it has held them all, and then with both versions.
	journey: newScript(`
local seats, each = {unpack(ARGV, 3)}, #KEYS / 2
local function version(train) return tonumber(redis.call('HGET', KEYS[train * each + 1], 'version')) or 0 end
for train = 0, 1 do
  for leg = 3, each do
    for _, owner in ipairs(redis.call('HMGET', KEYS[train * each + leg], unpack(seats))) do
      if owner then return {train + 1, version(0), version(1)} end
    end
  end
end
local fields, reply = {}, {0}
for _, seat in ipairs(seats) do
  fields[#fields + 1] = seat
  fields[#fields + 1] = ARGV[1]
end
for first = 1, #KEYS, each do
  for leg = first + 2, first + each - 1 do redis.call('HSET', KEYS[leg], unpack(fields)) end
  redis.call('HINCRBY', KEYS[first], 'taken', #seats * (each - 2))
  reply[#reply + 1] = redis.call('HINCRBY', KEYS[first], 'version', 1)
  redis.call('SET', KEYS[first + 1], 'held:' .. reply[#reply] .. ':' .. ARGV[2], 'EX', 86400)
end
return reply`),
}

// states has the word with which each script begins a booking's record.
var states = [...]string{hold: "held:", confirm: "sold:", release: "free:"}

const details = `{"passenger":"A. N. Other","fare":"advance single","pence":4650}`

const recordBytesMax = 128

// appendRecord appends a booking's record as a script leaves it.
func appendRecord(out []byte, last action, version uint64) []byte {
	if out = append(strconv.AppendUint(append(out, states[last]...), version, 10), ':'); last == release {
		return out
	}
	return append(out, details...)
}

// Sources returns the scripts, for a benchmark that runs them with no server.
func Sources() (holding, confirming, releasing string) {
	return scripts[hold].source, scripts[confirm].source, scripts[release].source
}
