# make            build/tidelock, after installing any Debian packages that are missing
#                 RADIO=OFF, in a fresh build/, leaves out radio/ and builds the runtime alone
# make demo       a small radio telescope observes a short night through failures; the pictures are build/demo/*.png
# make python     the Python package, in build/python
# make quick      the unit tests, some seeds of the simulator, and observations through failures
# make test       all tests; TESTS=regex picks some
# make format     rewrites the sources; `make lint` checks format, layers, clang-tidy, flake8 and mypy
# make asan tsan  the unit tests under sanitizers
# make fuzz       each target in tests/fuzz for FUZZ_SECONDS
# make install    the program, the stage header, its CMake package and the Python package, under PREFIX
# make deb        a Debian package, in build/
JOBS ?= $(shell tools/jobs)
PREFIX ?= /usr/local
RADIO ?= ON
TESTS ?= .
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

asan tsan: %: test-packages build-%/build.ninja
	cmake --build build-$@ -j $(JOBS) --target tidelock_tests
	$(CTEST) --test-dir build-$@ --label-exclude script $(SKIP)

# These run on one thread, so the minutes that they take under TSan could find nothing.
tsan: SKIP = --exclude-regex '^(Clocks|SealHistories|Stragglers|ManyRuns|DeepLinks|Confined)[./]'

fuzz: lint-packages build-fuzz/build.ninja
	cmake -DFUZZ_SECONDS=$(FUZZ_SECONDS) build-fuzz >/dev/null
	cmake --build build-fuzz -j $(JOBS) --target fuzzers
	$(CTEST) --test-dir build-fuzz --timeout 0 --label-regex fuzz

format: lint-packages
	@clang-format -i $(SOURCES)

lint: lint-packages test-packages build/build.ninja
	@clang-format --dry-run --Werror $(SOURCES)
	tools/check_layers.py
	tools/lint python
	cmake build >/dev/null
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
