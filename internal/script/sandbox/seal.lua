-- This builds the globals that scripts see. Every table that they share is an empty proxy that refuses writes.
local go, box = ...
local error, type, tostring, pcall, unpack = error, type, tostring, pcall, unpack
local rawget, rawset, setmetatable, setfenv = rawget, rawset, setmetatable, setfenv
local where, checkMode = go.where, go.checkMode
local globals, sealed = {}, box.sealed

function box.fail(why) error(where() .. why, 0) end
local function refuse() box.fail("Attempt to modify a readonly table") end
box.refuse = refuse

-- A rewritten assignment keeps its table in a temporary, which Lunar's own error would name.
function box.helpers.cannotIndex(t, name)
  box.fail("attempt to index " .. (name == "" and "a " .. type(t) .. " value" or name .. " (a " .. type(t) .. " value)"))
end

local blank = false
local function seal(t)
  local proxy = setmetatable({}, {__index = t, __newindex = refuse, __metatable = blank})
  sealed[proxy] = true
  return proxy
end
blank = seal({})

-- These change a table without asking its metatable.
function globals.rawset(t, ...)
  local key, value = ...
  if sealed[t] then refuse() elseif key == "__mode" then checkMode(value) end
  return rawset(t, ...)
end
function globals.setmetatable(t, ...)
  if sealed[t] then refuse() elseif type((...)) == "table" then checkMode(rawget(..., "__mode")) end
  return setmetatable(t, ...)
end

-- A table may get its __mode when it is a metatable already. So in a script that has any, the rewriter checks t[k] = v too.
box.helpers.checkMode = checkMode

-- In Redis, pcall gives the text of a command's error, and not the table that carries it.
local function unwrap(ok, ...)
  if not ok and type((...)) == "table" and type(rawget(..., "err")) == "string" then return false, rawget(..., "err") end
  return ok, ...
end
function globals.pcall(...) return unwrap(pcall(...)) end

string.dump, math.random, math.randomseed = nil, go.random, go.randomseed
for name in ("_VERSION assert error getmetatable ipairs next pairs rawequal rawget select tonumber tostring type unpack xpcall"):gmatch("%S+") do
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

function box.load(chunk) return setfenv(chunk, globals._G)(box.guard, box.call, box.reply, box.fails, box.helpers) end

function box.withCopiedLists(driver, program)
  globals.KEYS, globals.ARGV = {unpack(box.KEYS)}, {unpack(box.ARGV)}
  driver(program)
  globals.KEYS, globals.ARGV = box.KEYS, box.ARGV
end
