-- This is the library that scripts know as redis or server. It returns the driver, which runs one script.
local go, box = ...
local call, take, put, putArray, putSpecial = go.call, go.take, go.put, go.putArray, go.putSpecial
local error, next, rawget, select, tonumber, tostring, type, xpcall = error, next, rawget, select, tonumber, tostring, type, xpcall
local gathered, getmetatable, unpack = go.gathered, getmetatable, unpack
local globals, guard = box.globals, box.guard

-- A script sees each of these types of RESP as a table with one field.
local fields = {["+"] = "ok", ["-"] = "err", [","] = "double", ["("] = "big_number"}

local function build(value, kind, isGathered)
  if not kind then return value end
  if isGathered then return {gathered()} end
  if fields[kind] then return {[fields[kind]] = value} end
  if kind == "=" then return {verbatim_string = {format = value:sub(1, 3), string = value:sub(5)}} end
  local t = {}
  if kind == "*" then
    for i = 1, value do t[i] = build(take()) end
    return t
  elseif kind == "~" then
    for _ = 1, value do t[build(take())] = true end
    return {set = t}
  end
  for _ = 1, value do
    local key = build(take())
    t[key] = build(take())
  end
  return {map = t}
end

local redis = {
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  REPL_NONE = 0, REPL_AOF = 1, REPL_REPLICA = 2, REPL_SLAVE = 2, REPL_ALL = 3,
  SERVER_NAME = "tappet", REDIS_VERSION = "7.2.4", REDIS_VERSION_NUM = 0x070204,
}

local function insist(condition, why)
  if not condition then error({err = "ERR " .. why}) end
end

-- This finishes a command whose reply Go has not returned.
local function reply()
  local value, kind, isGathered = take()
  if isGathered then return {gathered()} end
  if not kind then return value elseif kind == "-" then error({err = value}) end
  return build(value, kind)
end

function redis.call(...) return call(...) or reply() end

-- Rewritten scripts call these in place of redis.call.
box.call, box.reply, box.fails = call, reply, go.fails

function redis.pcall(...) return call(...) or build(take()) end

local function replier(make)
  return function(...)
    if select("#", ...) == 1 and type(...) == "string" then return make(...) end
    return {err = "ERR wrong number or type of arguments"}
  end
end

redis.status_reply = replier(function(text) return {ok = text} end)

-- An error's first word is its code, so a single word gets one.
redis.error_reply = replier(function(text)
  local code, rest = text:match("^%-?([^ ]*) (.*)")
  if not code then code, rest = "ERR", text:match("^%-?(.*)") end
  return {err = code .. " " .. rest:match("^[\r\n]*(.-)[\r\n]*$")}
end)

function redis.sha1hex(...)
  insist(select("#", ...) == 1, "wrong number of arguments")
  return go.sha1hex(...)
end

function redis.log(level, ...)
  insist(select("#", ...) > 0, "server.log() requires two arguments or more.")
  level = tonumber(level)
  insist(level, "First argument must be a number (log level).")
  insist(0 <= level and level < 4, "Invalid log level.")
  go.log(level, ...)
end

function redis.setresp(...)
  insist(select("#", ...) == 1, "server.setresp() requires one argument.")
  local version = tonumber(...)
  insist(version == 2 or version == 3, "RESP version must be 2 or 3.")
  go.setresp(version)
end

function redis.acl_check_cmd(name, ...)
  insist(name, "Please specify at least one argument for this call")
  local permitted = go.permits(name, ...)
  insist(permitted ~= nil, "Invalid command passed to server.acl_check_cmd()")
  return permitted
end

-- It is always a script's effects that are replicated, and always all of them.
function redis.replicate_commands() return true end

function redis.set_repl(...)
  insist(select("#", ...) == 1, "server.set_repl() requires one argument.")
  local flags = tonumber(...) or 0
  insist(0 <= flags and flags < 4, "Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.")
end

globals.redis = box.seal(redis)
globals.server = globals.redis

-- A result is read without its metatables, so that none of the script's code runs once it has returned.
local function field(t, name, kind)
  local v = rawget(t, name)
  return v and type(v) == kind and v
end

-- This lists a table's keys, each with its value if wanted. A weak table could lose some between counting and writing.
local function entries(t, withValues)
  local list, count = {}, 0
  for key, value in next, t do
    count, list[#list + 1] = count + 1, key
    if withValues then list[#list + 1] = value end
    if count % 256 == 0 then guard() end
  end
  return list, count
end

local depthMax = 12 -- With the levels that a transaction adds, this is as deep as our own client reads.

local write

-- This is the quick way, for a table that has no metatable.
local function writeArray(t, depth)
  local length = 0
  while t[length + 1] ~= nil do
    length = length + 1
    if length % 256 == 0 then guard() end
  end
  for i = putArray(length, unpack(t, 1, length < 256 and length or 256)) + 1, length do write(t[i], depth + 1) end
end

function write(t, depth)
  if not put(t) then return end
  if depth > depthMax then go.tooDeep() end
  if getmetatable(t) == nil and not (t.err or t.ok or t.double or t.big_number or t.verbatim_string or t.map or t.set) then
    writeArray(t, depth)
    return
  end

  local v = field(t, "err", "string")
  if v then return putSpecial("-", v) end
  v = field(t, "ok", "string")
  if v then return putSpecial("+", v) end
  v = field(t, "double", "number")
  if v then return putSpecial(",", v) end
  v = field(t, "big_number", "string")
  if v then return putSpecial("(", v) end
  v = field(t, "verbatim_string", "table")
  if v and field(v, "format", "string") and field(v, "string", "string") then return putSpecial("=", v.string, v.format) end

  local map = field(t, "map", "table")
  v = map or field(t, "set", "table")
  if v then
    local list, count = entries(v, map)
    putSpecial(map and "%" or "~", count)
    for i = 1, #list do write(list[i], depth + 1) end
    return
  end

  local length = 0
  while rawget(t, length + 1) ~= nil do
    length = length + 1
    if length % 256 == 0 then guard() end
  end
  putArray(length)
  for i = 1, length do write(rawget(t, i), depth + 1) end
end

-- This runs while the script's stack is still there, so it can name the line.
local function describe(e)
  local position = box.where()
  if type(e) == "table" then
    e = field(e, "err", "string") or "ERR unknown error"
  else
    e = "ERR " .. tostring(e):sub(1, 2^16):gsub("^library:%d+: ", position)
  end
  local line = position == "" and "" or ", on @" .. position:sub(1, -3)
  go.raise(e, line)
end

return function(program)
  box.run = box.run + 1
  local ok, result = xpcall(program, describe)
  if ok then write(result, 1) else go.raise("ERR error in error handling", "") end
end
