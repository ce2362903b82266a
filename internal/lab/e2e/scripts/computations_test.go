package scripts

// computations are the workloads that send no commands.
func computations() (all []workload) {
	const booking = `{"id":"b-20417","train":"1A23","legs":[3,4,5],"seats":[{"name":"12A","pence":4650},{"name":"12B","pence":2325.5}],"paid":false,"note":"near \"the\" door"}`
	for _, c := range []struct{ name, want, source string }{
		{"loop", "500500", `local n = 0 for i = 1, 1000 do n = n + i end return n`},
		{"calls", "610", `local function f(n) if n < 2 then return n end return f(n - 1) + f(n - 2) end return f(15)`},
		{"sieve", "168", `local struck, n = {}, 0
			for i = 2, 1000 do if not struck[i] then n = n + 1 for j = i * i, 1000, i do struck[j] = true end end end return n`},
		{"seats", "59", `local map, best, cost, run = ("01100000011"):rep(91), 0, 1e9, 0
			for i = 1, #map do local column = (i - 1) % 40
				if column == 0 then run = 0 end
				if map:byte(i) == 48 then run = run + 1 else run = 0 end
				if run >= 4 then local c = math.abs(column - 22) + math.floor(i / 40) if c < cost then best, cost = i - 4, c end end
			end return best`},
		{"records", "199", `local rows, byName = {}, {}
			for i = 1, 200 do local row = {name = "seat" .. i, price = i * 37 % 200} rows[#rows + 1], byName[row.name] = row, row end
			table.sort(rows, function(a, b) return a.price > b.price end)
			for name, row in pairs(byName) do row.held = #name end return rows[1].price`},
		{"strings", "390", `local t = {} for i = 1, 100 do table.insert(t, (("k:%d"):format(i * 37 % 100):gsub(":", "-"))) end
			table.sort(t) return #table.concat(t)`},
		{"patterns", "1800", `local n = 0 for key, value in ("coach=12; seat=7; "):rep(100):gmatch("(%a+)=(%d+)") do n = n + #key:upper() + tonumber(value) - 5 end return n`},
		{"cjson", `\d+`, `local text = ARGV[1] for i = 1, 10 do local b = cjson.decode(text) b.paid = true text = cjson.encode(b) end return #text`},
		{"cmsgpack", `\d+`, `local text = cmsgpack.pack(cjson.decode(ARGV[1])) for i = 1, 10 do text = cmsgpack.pack(cmsgpack.unpack(text)) end return #text`},
	} {
		all = append(all, workload{c.name, []step{{c.source, func(int) []string { return []string{"1", "k", booking} }}}, "^" + c.want + "$"})
	}
	return all
}
