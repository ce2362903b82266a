package script

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

// No script may end the process or the Lua engine, run on and on, or change what the next one sees.
func FuzzScripts(f *testing.F) {
	for _, r := range runaways {
		if len(r.source) < 500 {
			f.Add(r.source)
		}
	}
	for _, w := range workloads {
		f.Add(w.source)
	}
	f.Add("#!lua flags=no-writes\nredis.log(2,1) redis.setresp(3) return {{map={}},{verbatim_string={format='',string=''}},{double=1}}")
	f.Add(`coroutine.wrap(cmsgpack.pack)(setmetatable({},{__index=coroutine.yield})) table.sort(_G) rawset(getmetatable(""),"leak",1)`)
	f.Fuzz(func(t *testing.T, source string) {
		st := newStore()
		st.allowed = 5 * time.Millisecond
		if got := st.eval(source); got == "-"+errEngine.Error() {
			t.Error(got)
		}
		newStore().play(t, pristine)
	})
}

// A parser refuses its input or reads it, and what it has read can be written and read again.
func FuzzParsers(f *testing.F) {
	for _, input := range []string{`{"a":[1,-2.5e3,null,true,"\u00e9\ud83d\ude00\n"]}`, "\x82\xa1a\x92\xcb\x40\x04\x00\x00\x00\x00\x00\x00\xc3\x01\xd0\x80", ">!4Bc0i3sxd"} {
		f.Add(input)
	}
	const source = `local input = ARGV[1]
		local function check(read, write)
			local isRead, value = pcall(read, input)
			local isWritten, text = pcall(write, value)
			if isRead and isWritten then assert(type(read(text)) == type(value)) end
			return isRead
		end
		check(cmsgpack.unpack, cmsgpack.pack)
		pcall(struct.unpack, input, input) pcall(struct.pack, input, 1, input, -1) pcall(struct.size, input) tonumber(input)
		return tostring(check(cjson.decode, cjson.encode))`
	f.Fuzz(func(t *testing.T, input string) {
		got := newStore().eval(source, input)
		isJSON := json.Valid([]byte(input)) && len(input) < 1000 && !strings.Contains(strings.ToLower(input), `\ud`) // Only cjson checks surrogates.
		if got != "true" && (got != "false" || isJSON) {
			t.Error(got)
		}
	})
}
