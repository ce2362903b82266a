local go, box = ...
local put, putKey, putText, token, expected = go.put, go.putKey, go.putText, go.token, go.expected
local next, rawget, select, tonumber, type, unpack = next, rawget, select, tonumber, type, unpack
local fail, guard, null = box.fail, box.guard, box.null

local function badArgument(name, i, why) fail("bad argument #" .. i .. " to '" .. name .. "' (" .. why .. ")") end

-- This returns the length of a table that is to be written as an array, or 0 for an object.
local function arrayLength(t, settings)
  local count, highest = 0, 0
  for k in next, t do
    if type(k) ~= "number" or k < 1 or k % 1 ~= 0 then return 0 end
    count = count + 1
    if count % 256 == 0 then guard() end
    if k > highest then highest = k end
  end
  if highest == count then return count end
  local convert, ratio, safe = unpack(settings.encode_sparse_array)
  if ratio == 0 or highest <= count * ratio or highest <= safe then return highest end
  if not convert then fail("Cannot serialise table: excessively sparse array") end
  return 0
end

local function putTable(t, depth, settings)
  if depth > settings.encode_max_depth[1] then fail("Cannot serialise, excessive nesting (" .. depth .. ")") end
  local length = arrayLength(t, settings)
  if length > 0 then
    for i = 1, length do
      local v = rawget(t, i)
      if put(i == 1 and "[" or ",", v) then putTable(v, depth + 1, settings) end
    end
    return putText("]")
  end
  local before = "{"
  for k, v in next, t do
    putKey(before, k)
    if put(":", v) then putTable(v, depth + 1, settings) end
    before = ","
  end
  putText(before == "{" and "{}" or "}")
end

local readArray, readObject

local function read(depth, depthMax, kind, value)
  if kind == "value" then return value end
  if kind == "null" then return null end
  if kind ~= "[" and kind ~= "{" then expected("value") end
  if depth > depthMax then go.tooDeep(depth) end
  if kind == "[" then return readArray(depth + 1, depthMax) end
  return readObject(depth + 1, depthMax)
end

function readArray(depth, depthMax)
  local t, kind, value = {}, token()
  if kind == "]" then return t end
  for i = 1, 1 / 0 do
    t[i] = read(depth, depthMax, kind, value)
    kind = token()
    if kind == "]" then return t elseif kind ~= "," then expected("comma or array end") end
    kind, value = token()
  end
end

function readObject(depth, depthMax)
  local t, kind, key = {}, token()
  if kind == "}" then return t end
  while true do
    if type(key) ~= "string" then expected("object key string") end
    if token() ~= ":" then expected("colon") end
    t[key] = read(depth, depthMax, token())
    kind = token()
    if kind == "}" then return t elseif kind ~= "," then expected("comma or object end") end
    kind, key = token()
  end
end

-- Each setting is a list of values. For each there is a default, and a function that checks a new one.
local function integer(default, low, high)
  return {default = default, check = function(v)
    v = tonumber(v)
    if v and low <= v and v <= high then return v - v % 1 end
    return nil, "expected integer between " .. low .. " and " .. high
  end}
end

local function switch(default, third)
  return {default = default, check = function(v)
    if v == true or v == false or v == third then return v end
    if v == "on" or v == "off" then return v == "on" end
    return nil, "invalid option '" .. (type(v) == "string" and v or type(v)) .. "'"
  end}
end

local most = 2^31 - 1
local options = {
  encode_sparse_array = {switch(false), integer(2, 0, most), integer(10, 0, most)},
  encode_max_depth = {integer(1000, 1, most)},
  decode_max_depth = {integer(1000, 1, most)},
  encode_number_precision = {integer(14, 1, 14)},
  encode_keep_buffer = {switch(true)},
  encode_invalid_numbers = {switch(false, "null")},
  decode_invalid_numbers = {switch(true)},
}

local function defaults()
  local settings = {}
  for name, parts in next, options do
    settings[name] = {}
    for i, part in next, parts do settings[name][i] = part.default end
  end
  return settings
end
local unchanged = defaults()

-- In Redis a setting lasts until the server stops. Here it lasts until the script ends.
local function new()
  local cjson, changed, changedIn = {_NAME = "cjson", _VERSION = "2.1.0", null = null, new = new}

  function cjson.encode(...)
    if select("#", ...) ~= 1 then badArgument("encode", 1, "expected 1 argument") end
    local settings = changedIn == box.run and changed or unchanged
    go.begin(settings.encode_number_precision[1], settings.encode_invalid_numbers[1])
    if put("", ...) then putTable(..., 1, settings) end
    return go.finish()
  end

  function cjson.decode(...)
    if select("#", ...) ~= 1 then badArgument("decode", 1, "expected 1 argument") end
    local settings = changedIn == box.run and changed or unchanged
    go.open(..., settings.decode_invalid_numbers[1])
    local value = read(1, settings.decode_max_depth[1], token())
    if token() ~= "end" then expected("the end") end
    return value
  end

  for name, parts in next, options do
    cjson[name] = function(...)
      if changedIn ~= box.run then changed, changedIn = defaults(), box.run end
      for i, given in next, {...} do
        if not parts[i] then badArgument(name, i, "found too many arguments") end
        local value, why = parts[i].check(given)
        if why then badArgument(name, i, why) end
        changed[name][i] = value
      end
      return unpack(changed[name])
    end
  end
  return cjson
end

box.globals.cjson = box.seal(new())
