# `image build` inherited an abandoned jar, and a failed build truncated the kept one

Found by an independent tester (a model). Fixed.

**Cause.** The default was the jar built last, pinned or not, and that file was overwritten in place.

**Fix.** The file is replaced by a rename. The administrator's directory is offline and cannot know what was pinned, so with several versions `image build` refuses to guess, and asks for `--application`.

**Test.** `DeploymentTest.inheritsNoApplicationThatMayNeverHaveBeenPinned`, which failed before. `replacesTheKeptJarByARename` fails for a write in place. The original script fills a disk, and was
repeated with that refusal accepted, and with the kept jar compared byte for byte.

**Cost.** After its first change of application, a deployment must name the jar in every `image build`.
