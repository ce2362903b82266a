package lua

import "maps"

// An Environment is what scripts find when they begin. It never changes.
type Environment struct {
	chunk   string // Errors call a program this.
	globals *Table
	// proxy is _G. It is empty, since the inputs differ from run to run, and its metatable finds the globals.
	proxy      *Table
	strings    *Table // It has the methods of strings.
	stringMeta *Table
}

// NewEnvironment adds _G, next, pairs and ipairs to the globals, and makes the functions of the global string the methods of strings.
// Each global must be a constant, a Function, a ReadOnlyTable or an Input.
func NewEnvironment(chunk string, globals map[string]Value) *Environment {
	env := &Environment{chunk: chunk, strings: globals["string"].Table()}
	env.stringMeta = ReadOnlyTable(map[string]Value{"__index": globals["string"]}, nil)
	env.proxy = ReadOnlyTable(nil, ReadOnlyTable(map[string]Value{"__index": Function(findGlobal)}, nil))
	all := map[string]Value{"_G": env.proxy.Value(), "next": nextFunction, "pairs": Function(pairs), "ipairs": Function(ipairs)}
	maps.Copy(all, globals)
	env.globals = ReadOnlyTable(all, nil)
	return env
}

// Narrowed returns an environment that has only these globals and _G. Strings keep their methods.
func (env *Environment) Narrowed(globals map[string]Value) *Environment {
	narrow, all := *env, maps.Clone(globals)
	all["_G"] = env.proxy.Value()
	narrow.globals = ReadOnlyTable(all, nil)
	return &narrow
}

// StrictTable returns a ReadOnlyTable in which it is an error to look for any other field, as it is among the globals.
func StrictTable(fields map[string]Value) *Table {
	return ReadOnlyTable(fields, ReadOnlyTable(map[string]Value{"__index": Function(lackGlobal)}, nil))
}

func lackGlobal(c Call) Value {
	c.Fail("Script attempted to access nonexistent global variable '%s'", c.String(1))
	return Nil
}

func findGlobal(c Call) Value {
	v := c.Stored(c.env.proxy, String(c.String(1)))
	if v.IsNil() {
		return lackGlobal(c)
	}
	return v
}

// Stored is RawGet for a table that may be _G, which a script must find to hold the globals.
func (m *Machine) Stored(t *Table, key Value) Value {
	if t != m.env.proxy {
		return m.RawGet(t, key)
	}
	v := m.RawGet(m.env.globals, key)
	if v.tag() == tagInput {
		return m.inputs[v.input()]
	}
	return v
}
