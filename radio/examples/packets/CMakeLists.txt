cmake_minimum_required(VERSION 3.25)
project(packets LANGUAGES CXX)
find_package(tidelock REQUIRED)
tidelock_add_plugin(packets packets.cpp)
