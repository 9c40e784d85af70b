cmake_minimum_required(VERSION 3.25)
project(beamformer LANGUAGES CXX)
find_package(tidelock REQUIRED)
tidelock_add_plugin(beamformer beamformer.cpp)
