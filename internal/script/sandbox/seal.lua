-- This builds the globals that scripts see. Every table that they share is an empty proxy that refuses writes.
local go, box = ...
local error, type, tostring, tonumber, pcall = error, type, tostring, tonumber, pcall
local rawget, rawset, setmetatable, setfenv, insert = rawget, rawset, setmetatable, setfenv, table.insert
local where, strtod = go.where, go.strtod
local globals, sealed = {}, {}

function box.fail(why) error(where() .. why, 0) end
local function refuse() box.fail("Attempt to modify a readonly table") end

local blank = false
local function seal(t)
  local proxy = setmetatable({}, {__index = t, __newindex = refuse, __metatable = blank})
  sealed[proxy] = true
  return proxy
end
blank = seal({})

-- These change a table without asking its metatable.
function globals.rawset(t, ...) if sealed[t] then refuse() end return rawset(t, ...) end
function globals.setmetatable(t, ...) if sealed[t] then refuse() end return setmetatable(t, ...) end
function table.insert(t, ...) if sealed[t] then refuse() end return insert(t, ...) end

-- Lunar does not read "inf", which is how Redis spells an infinite score.
function globals.tonumber(v, base) return tonumber(v, base) or not base and strtod(v) or nil end

-- In Redis, pcall gives the text of a command's error, and not the table that carries it.
local function unwrap(ok, ...)
  if not ok and type((...)) == "table" and type(rawget(..., "err")) == "string" then return false, rawget(..., "err") end
  return ok, ...
end
function globals.pcall(...) return unwrap(pcall(...)) end

string.dump, math.random, math.randomseed = nil, go.random, go.randomseed
for name in ("_VERSION assert error getmetatable ipairs next pairs rawequal rawget select tostring type unpack xpcall"):gmatch("%S+") do
  globals[name] = _G[name]
end
for name in ("coroutine math string table"):gmatch("%S+") do
  globals[name] = seal(_G[name])
end
globals.os = seal({clock = go.clock})
globals.KEYS, globals.ARGV = box.KEYS, box.ARGV
globals._G = seal(globals)
getmetatable("").__metatable = seal({__index = globals.string})

setmetatable(globals, {__index = function(_, name)
  box.fail("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'")
end})

-- A library that lets a script change a setting keeps it only while box.run stays the same. The driver raises it.
box.globals, box.seal, box.where, box.run = globals, seal, where, 0

function box.load(chunk) return setfenv(chunk, globals._G)(box.guard, box.call, box.reply, box.check) end
