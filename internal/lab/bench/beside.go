package bench

// r2Name is the run that R4 and R8 are held against. It meets the same markets, since it has their seed.
const r2Name = "r2"

// holdAgainstR2 judges the standings whose bound follows from R2's wait. Without that run, they miss the goal.
func holdAgainstR2(runs []*Result) {
	r2 := map[string]float64{}
	for _, run := range runs {
		for _, s := range run.Standings {
			if s.Run == r2Name && s.Wait < Forever {
				r2[s.Model] = s.Wait
			}
		}
	}
	for _, run := range runs {
		for _, s := range run.Standings {
			if s.besideR2 == nil {
				continue
			}
			if wait, ran := r2[s.Model]; ran {
				s.OverR2 = new(lateBy(s.Wait, s.besideR2(wait)))
			}
			judged := judge(s.Run+" "+s.Model, s, []goal{atMost("over_r2_ms", 0)})
			s.goals, run.Goals = append(s.goals, judged...), append(run.Goals, judged...)
		}
	}
}
