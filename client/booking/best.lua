-- Holds the first free seats that are side by side, and returns how many keys come before theirs.
-- KEYS has the keys of every seat, row by row. After the four arguments below, ARGV has the number of seats in each row.
local value, millis, party, perSeat = ARGV[1], ARGV[2], tonumber(ARGV[3]), tonumber(ARGV[4])
local wanted = party * perSeat
local call, unpack, keys, args = redis.call, unpack, KEYS, ARGV -- Locals are quicker than globals.

local rowEnd = 0
for row = 5, #ARGV do
  local before = rowEnd
  rowEnd = rowEnd + args[row] * perSeat
  while before + wanted <= rowEnd do
    local taken = call("exists", unpack(keys, before + 1, before + wanted))
    if taken == 0 then
      for i = before + 1, before + wanted do call("set", keys[i], value, "px", millis) end
      return before
    end
    -- At least so many of these keys, rounded up to whole seats, are taken, so the party cannot begin any sooner.
    before = before + taken + -taken % perSeat
  end
end
return nil
