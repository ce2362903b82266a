package lib

import "github.com/harrowgate/tappet/internal/script/lua"

var coroutineFunctions = Functions{
	"create": create, "resume": resume, "running": running, "status": status, "wrap": wrap, "yield": lua.Yield,
}

func create(c lua.Call) lua.Value {
	if body := c.Arg(0); body.Type() != lua.TypeFunction || body.IsNative() {
		c.FailArgument(0, "Lua function expected")
	}
	return c.NewCoroutine(c.Args[0]).Value()
}

func coroutineArgument(c lua.Call) *lua.Coroutine {
	co := c.Arg(0).Coroutine()
	if co == nil {
		c.FailArgument(0, "coroutine expected")
	}
	return co
}

func resume(c lua.Call) lua.Value {
	co := coroutineArgument(c)
	c.Push(lua.True)
	if failure, failed := c.Resume(co, c.Args[1:]); failed {
		c.Pop()
		return c.Return(lua.False, failure)
	}
	return lua.Pushed
}

func running(c lua.Call) lua.Value {
	if co := c.Running(); co != nil {
		return co.Value()
	}
	return lua.Nil
}

func status(c lua.Call) lua.Value { return lua.String(string(c.Status(coroutineArgument(c)))) }

func wrap(c lua.Call) lua.Value {
	co := create(c)
	return c.NewFunction(func(c lua.Call) lua.Value {
		if failure, failed := c.Resume(co.Coroutine(), c.Args); failed {
			c.Raise(withPosition(c, failure, 1))
		}
		return lua.Pushed
	}, co)
}
