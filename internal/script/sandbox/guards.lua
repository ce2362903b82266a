-- This replaces the standard functions that can do unbounded work in one call, or that refuse nil for an optional argument.
-- The commonest avoid tail calls and varying numbers of values, which cost Lunar about twice as much.
local go, box = ...
local guard, measure, checkEstimate, checkPattern = go.guard, go.measure, go.checkEstimate, go.checkPattern
local checkRep, checkFormat, checkShift = go.checkRep, go.checkFormat, go.checkShift
local estimateMax, number = box.estimateMax, box.helpers.number
local error, type, tonumber, select, unpack = error, type, tonumber, select, unpack
local rep, format, gsub, sub, byte = string.rep, string.format, string.gsub, string.sub, string.byte
local find, match, gmatch = string.find, string.match, string.gmatch
local concat, sort, insert, remove = table.concat, table.sort, table.insert, table.remove
local foreach, foreachi, maxn = table.foreach, table.foreachi, table.maxn
local modf = math.modf

box.guard = guard

function string.rep(...) return rep(checkRep(...)) end

local function formatEach(template, ...)
  local values, used = {...}, 0
  return (gsub(template, "(%%[-+ #%d.]*(.?))", function(directive, verb)
    if directive == "%%" then return guard("%") end
    used = used + 1
    return guard(format(directive, (verb == "s" or verb == "q") and values[used] or number(values[used])))
  end))
end

function string.format(...)
  if checkFormat(...) then return guard(format(...)) end
  return guard(formatEach(...))
end

function string.sub(s, first, last) return (sub(s, first, last == nil and -1 or last)) end
function string.byte(s, first, last)
  if first == nil then first = 1 end
  return byte(s, first, last == nil and first or last)
end

function string.find(s, pattern, first, plain)
  checkPattern(s, pattern)
  return find(s, pattern, first == nil and 1 or first, plain)
end
function string.match(s, pattern, first)
  checkPattern(s, pattern)
  return match(s, pattern, first == nil and 1 or first)
end
function string.gmatch(...)
  local s, pattern = ...
  local nextMatch = gmatch(checkPattern(...))
  return function()
    checkPattern(s, pattern)
    return nextMatch()
  end
end
string.gfind = string.gmatch

string.char = go.char

local function index(given, default)
  local i = given and tonumber(given)
  if not i then return default end
  if not (-2^31 < i and i < 2^31) then error("index out of range for 'concat'") end
  return (modf(i))
end

function table.concat(t, separator, first, last)
  if type(t) == "table" then
    local bytes, from, to = 0, index(first, 1), index(last, #t)
    while bytes and from <= to do
      bytes = measure(bytes, separator, unpack(t, from, to - from < 256 and to or from + 255))
      from = from + 256
    end
  end
  return guard(concat(t, separator, first, last))
end

-- This adds up what a function or a table gives gsub.
local function metered(s, pattern, replacement, isTable)
  local bytes = 0
  return function(...)
    local v
    if isTable then v = replacement[(...)] else v = replacement(...) end
    bytes = measure(bytes, "", v) or bytes
    checkPattern(s, pattern)
    return v
  end
end

-- Each two bytes of a template can name a capture, which is at most the whole match, or a position.
local function estimate(template, matches, matched)
  if not find(template, "%", 1, true) then return matches * #template end
  local _, captures = gsub(template, "%%%d", "")
  return matches * (#template + 8 * captures) + captures * matched
end

function string.gsub(s, pattern, replacement, most)
  if most == nil then most = 2^31 - 1 end
  if type(s) == "number" then s = s .. "" end
  local kind = type(replacement)
  if kind == "function" or kind == "table" then
    replacement = metered(s, pattern, replacement, kind == "table")
  elseif (kind == "string" or kind == "number") and type(s) == "string" then
    replacement = replacement .. ""
    if estimate(replacement, #s + 1, #s) > estimateMax then
      local rest, matches = gsub(checkPattern(s, pattern, "", most))
      checkEstimate(estimate(replacement, matches, #s - #rest))
    end
  end
  return guard(gsub(checkPattern(s, pattern, replacement, most)))
end

-- These loop in Go, and poll only if the function that they call does. Lunar's own functions never do.
local function polling(f)
  if type(f) ~= "function" then return f end
  return function(a, b) guard() return f(a, b) end
end

local function less(a, b) guard() return a < b end
function table.sort(t, by) return sort(t, by == nil and less or polling(by)) end
function table.foreach(t, f) return foreach(t, polling(f)) end
function table.foreachi(t, f) return foreachi(t, polling(f)) end

function table.maxn(...) return guard(maxn(...)) end

-- seal.lua lists the read-only tables here, since insert does not ask a metatable.
local sealed = {}
box.sealed = sealed

function table.insert(t, ...)
  if sealed[t] then box.refuse() end
  local count = select("#", ...)
  if count == 1 then
    insert(t, (...))
    return
  end
  if count > 1 and type(t) == "table" then checkShift(#t, ...) end
  return insert(t, ...)
end

function table.remove(t, at)
  if at and type(t) == "table" then checkShift(#t, at) end
  return remove(t, at)
end
