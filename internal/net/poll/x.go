package poll
import ("os";"strconv")
func X(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return n
	}
	return usual
}
