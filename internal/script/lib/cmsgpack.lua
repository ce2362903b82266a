local go, box = ...
local put, putArray, putMap, take, offset = go.put, go.putArray, go.putMap, go.take, go.offset
local next, select, type, unpack = next, select, type, unpack
local guard = box.guard
local cmsgpack = {_NAME = "cmsgpack", _VERSION = "lua-cmsgpack 0.4.0"}

local depthMax = 16 -- A table that lies deeper is written as nil, which also ends a cycle.

-- A table is an array if its keys are exactly 1 to n.
local function measure(t)
  local count, highest = 0, 0
  for k in next, t do
    count = count + 1
    if count % 256 == 0 then guard() end
    if type(k) ~= "number" or k < 1 or k % 1 ~= 0 then highest = 1 / 0 elseif k > highest then highest = k end
  end
  return count, count == highest
end

local function putTable(t, depth)
  if depth == depthMax then return put(nil) end
  local count, isArray = measure(t)
  if isArray then
    putArray(count)
    for i = 1, count do
      if put(t[i]) then putTable(t[i], depth + 1) end
    end
  else
    putMap(count)
    for k, v in next, t do
      if put(k) then putTable(k, depth + 1) end
      if put(v) then putTable(v, depth + 1) end
    end
  end
end

function cmsgpack.pack(...)
  local values, count = {...}, select("#", ...)
  if count == 0 then box.fail("bad argument #0 to 'pack' (MessagePack pack needs input.)") end
  go.begin()
  for i = 1, count do
    if put(values[i]) then putTable(values[i], 0) end
  end
  return go.finish()
end

local function read()
  local v, isMap = take()
  if isMap == nil then return v end
  local t = {}
  for k = 1, v do
    if isMap then k = read() end
    t[k] = read()
  end
  return t
end

-- With a limit, the values follow the offset at which the next call should begin.
local function readMany(limit)
  local values, count = {}, 0
  while offset() >= 0 and count ~= limit do
    count = count + 1
    values[count] = read()
  end
  if limit then return offset(), unpack(values, 1, count) end
  return unpack(values, 1, count)
end

function cmsgpack.unpack(s) return readMany(go.open(s, 0, 0, "unpack")) end
function cmsgpack.unpack_one(s, at) return readMany(go.open(s, 1, at, "unpack_one")) end
function cmsgpack.unpack_limit(s, limit, at) return readMany(go.open(s, limit, at, "unpack_limit")) end

box.globals.cmsgpack = box.seal(cmsgpack)
