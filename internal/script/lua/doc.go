// Package lua compiles Lua 5.1 for a register machine, and runs it within bounds on time and memory.
//
// A [Program] and its [Environment] never change, so any number of threads may share them. All that a run changes is in its [Machine].
// The globals are read-only, which lets the compiler look them up, and nothing that a run makes outlasts it.
//
// Nothing interrupts a run. Instead all work uses up fuel, and the machine reads the clock whenever that is gone.
// So a [Native] must follow three rules:
//
//   - It calls [Machine.Spend] for any work that can be long.
//   - It keeps no value, and no string from one, after the run. The next run uses the same memory.
//   - While it calls Lua, whatever it still needs is among its arguments, or has been pushed. The machine takes anything else for garbage.
//
// A run's errors are panics, which [Machine.Try] and [Machine.Run] recover. journal/lua-engine.md says why it is built this way.
package lua
