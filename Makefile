all:
	cmake -S . -B build -G Ninja -DCMAKE_CXX_COMPILER_LAUNCHER=ccache >/dev/null
	cmake --build build

test: all
	cmake --build build --target tidelock_tests
	ctest --test-dir build --output-on-failure -j $$(nproc)

.PHONY: all test
