-- This makes numbers behave as in Redis. Lunar does not read "inf", which is how an infinite score is spelt, and its powers and angles are less exact.
local go, box = ...
local strtod, tryPower = go.strtod, go.tryPower
local getmetatable, rawget, select, tonumber, type = getmetatable, rawget, select, tonumber, type

local function number(v) return type(v) == "string" and strtod(v) or v end
box.helpers.number = number

function box.helpers.power(base, exponent) return tryPower(base, exponent) or base ^ exponent end
function box.helpers.raise(exponent, base) return tryPower(base, exponent) or base ^ exponent end
function box.helpers.powers(n, ...)
  local result = select(n, ...)
  for i = n - 1, 1, -1 do result = box.helpers.power((select(i, ...)), result) end
  return result
end

function _G.tonumber(v, base) return tonumber(v, base) or (not base or tonumber(base) == 10) and strtod(v) or nil end

for name in ("acos asin atan atan2 cos cosh exp log log10 max min pow sin sinh tan tanh"):gmatch("%S+") do math[name] = go[name] end
for name in ("abs ceil deg floor fmod frexp ldexp mod modf rad sqrt"):gmatch("%S+") do
  local lunars, numbers = math[name], go.numbers
  local takesTwo = name == "fmod" or name == "mod" or name == "ldexp"
  math[name] = function(...)
    if not takesTwo and type((...)) == "number" then return lunars(...) end
    return lunars(numbers(name, takesTwo and 2 or 1, ...))
  end
end

-- Lunar turns to these when an operand is a string, and it cannot read one of the two as a number.
for event, operate in next, {
  __add = function(a, b) return a + b end,
  __sub = function(a, b) return a - b end,
  __mul = function(a, b) return a * b end,
  __div = function(a, b) return a / b end,
  __mod = function(a, b) return a % b end,
  __unm = function(a) return -a end,
  __pow = tryPower,
} do
  getmetatable("")[event] = function(a, b)
    local x, y = number(a), number(b)
    if type(x) == "number" and type(y) == "number" then return operate(x, y) end
    local others = type(b) == "table" and getmetatable(b)
    if type(others) == "table" and rawget(others, event) then return rawget(others, event)(a, b) end
    box.fail("attempt to perform arithmetic on a " .. (type(x) == "number" and type(y) or type(x)) .. " value")
  end
end
