package main

func slowCases() []trial    { return nil }
func hostileCases() []trial { return nil }
func checkerCases() []trial { return nil }
