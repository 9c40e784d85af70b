cmake_minimum_required(VERSION 3.25)
project(moving_average LANGUAGES CXX)
find_package(tidelock REQUIRED)
tidelock_add_plugin(moving_average moving_average.cpp)
