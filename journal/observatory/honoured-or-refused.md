# Every option and header of a stream is honoured or refused

Boards, plugins and spectra were added to code that was written for one input of VDIF voltages. Trials then found nine ways in which an option or a header was passed over, most with exit code 0.

| what | rule | what lost |
|---|---|---|
| the rate | Each thread has its own proof. They share a clock, the frames of the thread that has sent most, since their packets wait in one queue. A thread that has been silent for a second is judged as if it had ended. | One proof with its patience multiplied by the lanes: the sound threads would vouch for one of another rate. Proofs with a clock each: a thread that died would hold the queue for ever. The frames of all, divided by the threads, was built first: if 63 of 64 died, the last waited for a minute. |
| validity | Each channel goes by its own bit of EDV 4. | |
| sidebands | `--sideband lower` spares threads whose headers say upper, and is refused if that is all of them. `--sideband upper` still overrules the headers. | To follow the headers with no option: some writers leave the bit at 0, which means lower. To spare upper threads with no refusal: the option would be ignored where every header is wrong. |
| `--sample-rate` | It must agree with the graph. | To believe it: the graph's frequencies and times do not follow it. |
| another format's options | Refused, if they would choose or change samples. | To turn a plugin's samples over, which its own `decode` can do. |
| spectra | `--sideband lower` and `--band-edge` are refused. | To reverse the channels, which needs a rule for the middle one that no header gives. |
| a plugin's build | `correlator` puts the file's hash in the receivers' command, and they refuse another. | A copy of the file in the stream's folder: two machines could still begin with two builds. |

A receiver that the cluster starts has its job and no graph. A new field in the job would rename the streams that are stored, so the hash and the mark of spectra are variables in the command, as the shape is.
They are therefore missing from graphs that were written earlier or by hand, and the hash is missing if `correlator` did not find the file.

**Cost.** A board waits for the slowest of its threads' proofs, so one lost packet at a second's end delays all by a second, as it does a lone input. A thread that dies delays the others once, by a second.
A receiver whose plugin was replaced in place does not start again, and its sky is lost unless another listens.
