# Keys in pages outside Go's heap

A state's pages are blocks of an arena (`base/arena`) that the state owns. A `kv.State` is closed and a `kv.Frozen` is ended, and no key or small value of either may be used after that.
The build tag `checked` poisons freed blocks, and checks the pages after every entry.
