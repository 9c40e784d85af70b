cmake_minimum_required(VERSION 3.25)
project(zoom LANGUAGES CXX)
find_package(tidelock REQUIRED)
tidelock_add_plugin(zoom zoom.cpp)
