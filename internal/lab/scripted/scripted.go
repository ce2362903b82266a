// Package scripted spells a conditional write as a Lua script, which tests the condition itself and writes one key at a time.
// The simulator and the load send that in place of the command, so whatever judges their writes judges scripts too.
package scripted

import (
	"strconv"

	"github.com/harrowgate/tappet/history"
)

// Source returns 1, or 0 if the condition is false.
const Source = `local condition, expect, millis = ARGV[1], ARGV[2], ARGV[3]
for i = 1, #KEYS do
  local value = redis.call("get", KEYS[i])
  if condition == "ifeq" and value ~= expect or condition == "nx" and value
    or condition == "ifne" and value == expect or condition == "xx" and not value then return 0 end
end
for i = 1, #KEYS do
  local value = ARGV[3 + i]
  if not value then redis.call("del", KEYS[i])
  elseif millis == "0" then redis.call("set", KEYS[i], value)
  else redis.call("set", KEYS[i], value, "px", millis) end
end
return 1`

var conditions = [...]string{history.IfAbsent: "nx", history.IfPresent: "xx", history.IfEquals: "ifeq", history.IfDiffers: "ifne"}

// Args returns what follows the keys, for an operation that is a Set or a Del.
func Args(op history.Op) []string {
	return append([]string{conditions[op.If], op.Expect, strconv.FormatInt(op.TTL.Milliseconds(), 10)}, op.Values...)
}
