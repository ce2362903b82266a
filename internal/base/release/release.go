// Package release says which build of Tappet this is. Go stamps that on it from the checkout, or from the module's version.
package release

import "runtime/debug"

var build, _ = debug.ReadBuildInfo() // every build of a module has it

// Version is the release's tag, such as v1.0.0. Between releases, Go makes one up that ends with the commit.
func Version() string { return build.Main.Version }

// Commit is the hash of the commit, if the build was made in a checkout.
func Commit() string {
	for _, setting := range build.Settings {
		if setting.Key == "vcs.revision" {
			return setting.Value
		}
	}
	return "unknown"
}
