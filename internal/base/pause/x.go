package pause
import ("os";"strings";"strconv";"time")
var xModes = strings.Split(os.Getenv("X_MODES"), ",")
var xAt, _ = strconv.ParseInt(os.Getenv("X_AT"), 10, 64)
// X reports whether an experiment is on in these two seconds.
func X(letter string) bool { return strings.Contains(xModes[(time.Now().Unix()-xAt+1200)/2%int64(len(xModes))], letter) }
