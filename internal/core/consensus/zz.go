package consensus
import ("os";"strconv")
var X, _ = strconv.Atoi(os.Getenv("X"))
var Y, _ = strconv.Atoi(os.Getenv("Y"))
var Z, _ = strconv.Atoi(os.Getenv("Z"))
