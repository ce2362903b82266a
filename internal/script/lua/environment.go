package lua

import "maps"

// An Environment is what scripts find when they begin. It never changes.
type Environment struct {
	globals *Table
	// proxy is _G. It is empty, since the inputs differ from run to run, and its metatable finds the globals.
	proxy      *Table
	strings    *Table // It has the methods of strings.
	stringMeta *Table
}

// NewEnvironment adds _G, next, pairs and ipairs to the globals, and makes the functions of the global string the methods of strings.
// Each global must be a constant, a Function, a ReadOnlyTable or an Input.
func NewEnvironment(globals map[string]Value) *Environment {
	env := &Environment{strings: globals["string"].Table()}
	env.stringMeta = ReadOnlyTable(map[string]Value{"__index": globals["string"]}, nil)
	env.proxy = ReadOnlyTable(nil, ReadOnlyTable(map[string]Value{"__index": Function(findGlobal)}, nil))
	all := map[string]Value{"_G": env.proxy.Value(), "next": nextFunction, "pairs": Function(pairs), "ipairs": Function(ipairs)}
	maps.Copy(all, globals)
	env.globals = ReadOnlyTable(all, nil)
	return env
}

func findGlobal(c Call) Value {
	name := c.String(1)
	v := c.RawGet(c.env.globals, String(name))
	if v.IsNil() {
		c.Fail("Script attempted to access nonexistent global variable '%s'", name)
	} else if v.tag() == tagInput {
		return c.inputs[v.input()]
	}
	return v
}
