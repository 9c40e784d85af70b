# A Python stage's state comes back exactly

A checkpoint had the values of the instance's attributes, as `np.save` writes them. Trials found five things that this leaves out or gets wrong: attributes of the class and slots, the order of an array in memory, arrays that share memory, integers of over 64 bits, and padding.

| option | why not |
|---|---|
| Refuse each of them. | Sharing and large integers first show in the night, and a refusal then fails the run. |
| Make every array dense and separate after each step. | It costs every round, and changes what a write through a view does. |
| Save every attribute of the class. | Tables of constants would be in each checkpoint, and a plugin that is built again would not match its archives. |
| **Chosen:** keep the format, and add to a line only what it lacks. | Plain state has the bytes that it had. |

An array that is not dense, or overlaps another, also has its block of memory, offset and strides. An attribute of the class is saved once it differs from what it was after `__init__`. If it is no number or array, it must be code, a constant or a plain container of those, which fails a checkpoint if it has changed. Anything else is refused at the start.

Sharing is recorded even among read-only arrays. The first design left those apart, but they are writeable after a restore, so a restored node would have saved other bytes than one that was not. For the same reason a view of a constant is restored as a view of that constant.
That covers arrays which are attributes or globals of the file. Two attributes that are views of a constant inside a list or another module may still audit as different after a restore.

**Large states.** `State` does not tell a stage whether it saves or restores, and to add that would change what every plugin is built against. To list the arrays in place would let a restore write into a constant. So they pass through a buffer of 64 KiB and are compared, which is one pass over the state where there were several copies.

Plugins carry this code, so those that are stored keep their own, and their checkpoints and archives are untouched. They get these fixes when they are built again.
