# Exporting while it records

## The problem

A recording could leave the cluster only inside a guest's archive, an archive had no output's frames, and each export was a command that somebody had to give before `--retain` came by.

## The choices

| decision | also considered | why not |
|---|---|---|
| The follower's only state is a pin with no end, from its next span on. | A file in the folder. | The user's command may empty the folder, and a file holds no rounds. |
| That pin does not lapse. | The leased pin of a plain export. | A minute without the exporter would then cost rounds that are nowhere else, silently. Full disks are named, have an alert, and only make feeds wait. |
| The next pin is made before the last is removed. | Moving one pin. | That needs a new order. The price is that a command may see a span twice. |
| An archive of one side has no checkpoint, and says `only`. | A new format. | Earlier releases refuse a manifest with no checkpoint already, and whole archives stay readable by them. |
| `audit` calls such an archive `intact`. | `identical`. | Nothing was run, and a script that greps for the one must not be given the other. |
| `read` computes a whole archive's output again, and gives out each block once its hash matches. | Storing the frames in every archive. | They follow from the rest. `--only-outputs` is there for those who want just them. |

## What went wrong

The pin is named after the folder's path. The first version took that before the folder existed, with a slash at its end that a later start did not have. So a restarted follower began anew at the oldest retained round, and left the first pin for ever.
The test found it, since it kills the follower and joins the spans.
