# make            build/tidelock, after installing any Debian packages that are missing
#                 RADIO=OFF, in a fresh build/, leaves out radio/ and builds the runtime alone
# make demo       a small radio telescope observes a short night through failures; the pictures are build/demo/*.png
# make python     the Python package, in build/python
# make quick      the unit tests, some seeds of the simulator, and observations through failures
# make test       all tests; TESTS=regex picks some
# make check      all tests, lint, the sanitizers and the fuzzers, as CI does
#                 STAGES="run-asan lint-c++" picks some of its stages, and STAGES=failed what failed last time
# make format     rewrites the sources; `make lint` checks format, layers, clang-tidy, flake8 and mypy
# make asan tsan  the unit tests under sanitizers, and under ASan a receiver, agents and a reader too
# make fuzz       each target in tests/fuzz for FUZZ_SECONDS
# make install    the program, the stage header, its CMake package and the Python package, under PREFIX
# make deb        a Debian package, in build/
JOBS ?= $(shell tools/jobs)
PREFIX ?= /usr/local
RADIO ?= ON
TESTS ?= .
STAGES ?=
FUZZ_SECONDS ?= 20

SOURCES = $(wildcard $(shell git ls-files --cached --others --exclude-standard '*.cpp' '*.hpp'))
CTEST = ctest --output-on-failure --no-tests=error --timeout 600 -j $(JOBS) -R '$(TESTS)'

all: build/build.ninja
	cmake --build build -j $(JOBS)

demo: all
	rm -rf build/demo
	build/tidelock demo --dir build/demo

python: python-packages all
	cmake build >/dev/null
	cmake --build build -j $(JOBS) --target python

test-programs: test-packages all
	cmake build >/dev/null
	cmake --build build -j $(JOBS) --target tidelock_tests

quick: test-programs
	$(CTEST) --test-dir build --label-exclude script
	build/tidelock_sim --seeds 200 --jobs $(JOBS)
	build/tidelock_sim --operators --seeds 50 --jobs $(JOBS)
	$(CTEST) --test-dir build -R system/cli/lifecycle_test

test: python test-programs
	$(CTEST) --test-dir build

check: python-packages test-packages lint-packages build/build.ninja
	cmake build >/dev/null
	@tools/check.py $(JOBS) $(STAGES)

asan: test-packages build-asan run-asan build-live run-live
tsan: test-packages build-tsan run-tsan
fuzz: lint-packages build-fuzz run-fuzz

format: lint-packages
	@clang-format -i $(SOURCES)

lint: lint-packages test-packages build/build.ninja lint-text
	cmake build >/dev/null
	tools/lint c++ $(JOBS)

# The stages of `make check`. tools/check.py puts them in order.
NINJA = ninja -k 0 -j $(JOBS)
STAGE_CTEST = mkdir -p build/check && $(CTEST) --output-junit '$(CURDIR)/build/check/$@.xml'

build-program:
	$(NINJA) -C build all python
build-unit:
	$(NINJA) -C build tidelock_tests
build-asan: build-asan/build.ninja
	$(NINJA) -C $@ tidelock_tests
build-live:
	$(NINJA) -C build-asan tidelock
build-tsan: build-tsan/build.ninja
	$(NINJA) -C $@ tidelock_tests
build-fuzz: build-fuzz/build.ninja
	cmake -DFUZZ_SECONDS=$(FUZZ_SECONDS) $@ >/dev/null
	$(NINJA) -C $@ fuzzers

run-scripts:
	$(STAGE_CTEST) --test-dir build --label-exclude 'unit|seeds|model' --exclude-regex '^tidelock_tests_NOT_BUILT'
run-seeds:
	$(STAGE_CTEST) --test-dir build --label-regex 'seeds|model'
run-unit:
	$(STAGE_CTEST) --test-dir build/tests --label-regex unit
# A simulated cluster has its own clock, so the timeout only ends a hang. Sanitizers make the longest nine times as slow.
run-asan run-tsan: run-%:
	$(STAGE_CTEST) --test-dir build-$*/tests --timeout 1800 --label-regex unit
run-fuzz:
	$(STAGE_CTEST) --test-dir build-fuzz --timeout 0 --label-regex fuzz

# A cluster outlives a process that a sanitizer ends, so the test may pass all the same. Any report fails the stage.
# GCC's UBSan writes to no file beside ASan, so it aborts, and ASan reports that.
REPORTS = $(CURDIR)/build-asan/reports
run-live:
	rm -rf '$(REPORTS)' && mkdir '$(REPORTS)'
	export ASAN_OPTIONS='log_path=$(REPORTS)/asan:handle_abort=1' UBSAN_OPTIONS='log_path=$(REPORTS)/ubsan:abort_on_error=1'; \
	  $(STAGE_CTEST) --test-dir build-asan --label-regex live; code=$$?; ! grep -r '' '$(REPORTS)' && exit $$code

lint-text:
	@clang-format --dry-run --Werror $(SOURCES)
	tools/check_layers.py
	tools/check_waits.py
	tools/lint python
lint-c++:
	tools/lint c++ $(JOBS)

install: python
	cmake --install build --prefix $(PREFIX)

deb: deb-packages python
	cd build && cpack

clean:
	rm -rf build build-asan build-tsan build-fuzz

build-asan/build.ninja: OPTIONS = -DTIDELOCK_SANITIZE=address,undefined
build-tsan/build.ninja: OPTIONS = -DTIDELOCK_SANITIZE=thread
build-fuzz/build.ninja: OPTIONS = -DTIDELOCK_SANITIZE=fuzzer-no-link,address,undefined -DCMAKE_CXX_COMPILER=clang++
%/build.ninja: | packages
	cmake -S . -B $* -G Ninja -DTIDELOCK_RADIO=$(RADIO) $(OPTIONS) --log-level=WARNING

packages:
	@tools/install-packages tools/packages.txt
test-packages lint-packages deb-packages python-packages: %-packages:
	@tools/install-packages tools/packages.txt tools/packages-$*.txt

.NOTPARALLEL:
.PHONY: all python python-packages demo test-programs quick test asan tsan fuzz format lint install deb clean packages deb-packages test-packages lint-packages
.PHONY: check build-program build-unit build-asan build-live build-tsan build-fuzz lint-text lint-c++
.PHONY: run-scripts run-seeds run-unit run-asan run-tsan run-fuzz run-live
