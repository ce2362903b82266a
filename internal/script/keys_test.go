package script

import "testing"

func TestOnlyAPlainScriptIsTakenToKeepToItsKeys(t *testing.T) {
	for source, want := range map[string]bool{
		"return 1": true,
		"redis.call('time') return redis.pcall(\"INCRBY\", KEYS[i], 'a' .. 1)": true,
		"local key = KEYS[1] -- a name\nreturn redis.call('get', key)":         true,

		"return redis.call('get', 'other')":                                                 false,
		"return redis.call('get', ARGV[1])":                                                 false,
		"return redis.call('get', KEYS[1] .. ':id')":                                        false,
		"return redis.call('rename', KEYS[1], ARGV[1])":                                     false,
		"return redis.call(unpack(ARGV))":                                                   false,
		"local r = redis.call return r('get', 'other')":                                     false,
		"local rcall = redis.call return rcall('get', 'other')":                             false,
		"local key = KEYS[1] .. ':id'\nreturn redis.call('get', key)":                       false,
		"local key = KEYS[1]\nkey = 'x'\nreturn redis.call('get', key)":                     false,
		"local key = KEYS[1]\nfor _, key in ipairs(ARGV) do redis.call('get', key) end":     false,
		"local key = KEYS[1]\nlocal function get(n, key) return redis.call('get', key) end": false,
		"local key = KEYS[1]\nkey, n = 'x', 1\nreturn redis.call('get', key)":               false,
		"local key = KEYS[1]\n  .. ':id'\nreturn redis.call('get', key)":                    false,
		"local key = KEYS[1]\nfor _, n in ipairs(ARGV) do redis.call('incrby', key, n) end": true,
	} {
		if keepsToItsKeys(source) != want {
			t.Errorf("%q: got %t", source, !want)
		}
	}
}
