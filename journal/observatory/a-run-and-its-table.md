# A run that could outlast its table

**The problem.** Output beyond `--days` is flagged, and there was only a warning. If the input is trimmed meanwhile, that sky is lost.

| option | why not |
|---|---|
| a table of a year | UT1 is one number in the graph, and would be arcseconds off by then. A real array must renew its graph. |
| end a run where its table does | It would stop logging the feeds, which loses more than flags do. |
| refuse every run with no `--rounds` | Without `--retain` nothing is lost: a replay with more days makes the output. |

**The choice.** `--rounds` beyond the table is refused. So is a run with no end that trims, if its graph is of a real layout, which the label's `irreplaceable` says. The spiral of a rehearsal or a benchmark only gets the notice.

**What is left.** A guest with no end and no `--retain` of its own may follow a host that trims. It has the notice, the problem in status and the alert.
